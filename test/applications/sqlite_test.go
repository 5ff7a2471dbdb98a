package applications

import (
	"testing"

	"github.com/pumalo/pumalo/internal/testshell"
)

const defineRunSQL = `run_sql() { sqlite3 -bail -cmd '.timeout 100000' "$@"; }
`

func TestSQLite(t *testing.T) {
	testshell.RequirePrograms(t, "sqlite3")
	cases := map[string]func(*testing.T, testshell.Case){
		// The index of the log is in shared memory, which two workstations do not have.
		"wal mode admits one workstation at a time": func(_ *testing.T, c testshell.Case) {
			c.AssertOutput(defineRunSQL+`run_sql $A/db 'PRAGMA journal_mode=wal; CREATE TABLE t(value); INSERT INTO t VALUES (1)' \
				".system sqlite3 $A/db 'INSERT INTO t VALUES (2)'" ".system sqlite3 $B/db 'INSERT INTO t VALUES (0)' 2>error || true" \
				'INSERT INTO t VALUES (3)'
				run_sql $B/db 'INSERT INTO t VALUES (4); SELECT group_concat(value) FROM t; PRAGMA integrity_check'
				grep -o 'database is locked' error`, "wal\n1,2,3,4\nok\ndatabase is locked")
		},
		"killed writer is rolled back on another mount": func(_ *testing.T, c testshell.Case) {
			c.AssertOutput(defineRunSQL+`for mode in delete wal; do
				(exec sqlite3 $A/$mode "PRAGMA journal_mode=$mode; PRAGMA cache_size=5; CREATE TABLE t(value); INSERT INTO t VALUES (1);
					BEGIN; UPDATE t SET value = 2; INSERT INTO t VALUES (randomblob(1000000))" ".system kill -9 $BASHPID") >/dev/null || true
				run_sql $B/$mode 'SELECT * FROM t; PRAGMA integrity_check'; done`, "1\nok\n1\nok")
		},
	}
	for _, setting := range []string{
		"journal_mode=delete", "journal_mode=truncate", "journal_mode=persist", "journal_mode=wal", "synchronous=off", "mmap_size=100000000",
	} {
		cases["concurrent inserts with "+setting] = func(_ *testing.T, c testshell.Case) {
			c.WithVariable("SETTING", setting).AssertOutput(defineRunSQL+`run_sql $A/db "PRAGMA $SETTING; CREATE TABLE t(value)" >/dev/null
				for path in {$A,$B}/db{,}; do
					for connection in 1 2 3; do
						{ echo "PRAGMA $SETTING;"; printf 'INSERT INTO t VALUES (randomblob(%d000));\n' {1..5}; echo 'VACUUM;'; } | run_sql $path
					done >/dev/null &
					writers+=($!)
				done
				for writer in ${writers[@]}; do wait $writer; done
				for path in {$A,$B}/db; do run_sql $path 'SELECT count(*) FROM t; PRAGMA integrity_check'; done`, "60\nok\n60\nok")
		}
	}
	testshell.RunCases(t, cases)
}
