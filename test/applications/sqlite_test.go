package applications

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

const defineRunSQL = `run_sql() { sqlite3 -bail -cmd '.timeout 100000' "$@"; }
`

func TestSQLite(t *testing.T) {
	testenv.RequirePrograms(t, "sqlite3")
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
			c.Timeout = 8 * time.Minute // Its 2,000 sequential commits have taken two minutes on a loaded host.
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

// Each connection stays open, so that its process has bases for the database and the journal while others change them.
func TestSQLiteConnectionsOfSeveralUsers(t *testing.T) {
	cases := map[string]scriptCase{}
	for mode, mounts := range map[string]string{"delete": "$A $B", "truncate": "$A $B", "persist": "$A $B", "wal": "$A $A"} {
		setUp := defineRunSQL + `umask 0; chmod 777 $A; touch $A/db; mode=` + mode + `; mounts="` + mounts + `"
			run_sql $A/db "PRAGMA journal_mode=$mode; CREATE TABLE t(value)" >/dev/null
			start_writers() { for directory in $mounts; do for uid in 61001 61002; do
				{ echo "PRAGMA journal_mode=$mode;"; for row in {1..10}; do echo "INSERT INTO t VALUES (randomblob(${row}000));"; sleep 0.1; done; } |
					run_as_user $uid sqlite3 -init /dev/null -bail -cmd '.timeout 100000' $directory/db >/dev/null & writers+=($!)
			done; done; }
			start_writers
			`
		const check = `for writer in ${writers[@]}; do wait $writer; done
			for path in {$A,$B}/db; do run_sql $path 'SELECT count(*), sum(length(value)) FROM t; PRAGMA integrity_check'; done`
		const expectedOutput = "40|220000\nok\n40|220000\nok"
		cases[mode] = scriptCase{programs: []string{"sqlite3"}, needsRoot: true, script: setUp + check, expectedOutput: expectedOutput}
		cases[mode+" with killed connections"] = scriptCase{programs: []string{"sqlite3"}, needsRoot: true, expectedOutput: expectedOutput, ignoredReason: "killed", script: setUp + `
			for directory in $mounts $mounts; do
				(exec sqlite3 -bail -cmd '.timeout 100000' $directory/db "PRAGMA journal_mode=$mode; PRAGMA cache_size=5; BEGIN IMMEDIATE;
					UPDATE t SET value = 0; INSERT INTO t VALUES (randomblob(1000000))" ".system kill -9 $BASHPID") >/dev/null || [ $? = 137 ]
			done
			` + check}
	}
	runScriptCases(t, cases)
}

// A transaction that has committed outlives its process in every mode, also without a sync.
func TestSQLiteKeepsTheCommitsOfKilledConnections(t *testing.T) {
	cases := map[string]scriptCase{}
	for _, mode := range []string{"wal", "persist"} {
		for _, synchronous := range []string{"normal", "off"} {
			for otherName, otherStatement := range map[string]string{"alone": "", "beside a reader": "SELECT * FROM t", "beside a writer": "INSERT INTO t VALUES (NULL)"} {
				cases[fmt.Sprintf("%s, synchronous=%s, %s", mode, synchronous, otherName)] = newPythonCase(fmt.Sprintf(`
import sqlite3, sys
connect = """database = sqlite3.connect(path, isolation_level=None, timeout=60)
database.executescript("PRAGMA journal_mode=%s; PRAGMA synchronous=%s; PRAGMA wal_autocheckpoint=20; CREATE TABLE IF NOT EXISTS t(value)")
"""
path, other_statement = A / "db", %q
exec(connect)
if not other_statement: database.close()
for _ in range(3):
    subprocess.run([sys.executable, "-c", f"import os, sqlite3; path = '{path}'\n{connect}" + """
for _ in range(10): database.execute("INSERT INTO t VALUES (randomblob(5000))")
os.kill(os.getpid(), 9)"""])
    if other_statement: database.execute(other_statement).fetchall()
database.close(); path = B / "db"; exec(connect)
print(*database.execute("SELECT count(value) FROM t").fetchone(), *database.execute("PRAGMA integrity_check").fetchone())`, mode, synchronous, otherStatement), "30 ok")
			}
		}
	}
	runScriptCases(t, cases)
}

func TestSQLiteKeepsTheCommitsOfAKilledExclusiveConnection(t *testing.T) {
	cases := map[string]scriptCase{}
	for _, mode := range []string{"delete", "truncate", "persist"} {
		for _, synchronous := range []string{"normal", "off"} {
			cases[mode+", synchronous="+synchronous] = scriptCase{programs: []string{"sqlite3"}, expectedOutput: "2\nok", script: defineRunSQL + fmt.Sprintf(`
				(exec sqlite3 $A/db "PRAGMA locking_mode=exclusive; PRAGMA journal_mode=%s; PRAGMA synchronous=%s; CREATE TABLE t(value);
					INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)" ".system kill -9 $BASHPID") >/dev/null || [ $? = 137 ]
				run_sql $B/db 'SELECT count(*) FROM t; PRAGMA integrity_check'`, mode, synchronous)}
		}
	}
	runScriptCases(t, cases)
}

func TestKilledSQLiteConnectionWithoutAJournalFile(t *testing.T) {
	const (
		exclusive  = "PRAGMA locking_mode=exclusive; PRAGMA synchronous=off;"
		create     = "CREATE TABLE t(value); INSERT INTO t VALUES (zeroblob(400000));"
		insert     = "INSERT INTO t VALUES (1);"
		largeWrite = "PRAGMA cache_size=5; BEGIN; INSERT INTO t VALUES (randomblob(1000000));"
		overwrite  = "PRAGMA cache_size=5; BEGIN; UPDATE t SET value = randomblob(400000);"
	)
	cases := map[string]scriptCase{}
	for _, mode := range []string{"memory", "off"} {
		noJournal := "PRAGMA journal_mode=" + mode + ";"
		for name, connection := range map[string]struct {
			statements, lastCommand string
			expectedRowCount        int
		}{
			"keeps a new database":                  {noJournal + exclusive + create + insert, "true", 2},
			"withholds what may be half a commit":   {create + noJournal + exclusive + insert, "sleep 1", 1},
			"keeps commits after unlocked ones":     {noJournal + create + exclusive + insert + insert, "true", 3},
			"keeps a commit after journaled ones":   {exclusive + create + "PRAGMA journal_mode=off; CREATE TABLE u(value);" + insert, "true", 2},
			"keeps a commit beside another lock":    {"ATTACH '$A/db' AS other; PRAGMA locking_mode=exclusive;" + noJournal + exclusive + create + insert, "true", 2},
			"withholds its first transaction":       {create + noJournal + exclusive + overwrite, "true", 1},
			"withholds a transaction after a sync":  {"PRAGMA locking_mode=exclusive;" + noJournal + create + overwrite, "sleep 1", 1},
			"withholds pages beyond the page count": {create + noJournal + exclusive + insert + largeWrite, "true", 1},
			"withholds a journaled transaction":     {exclusive + create + overwrite, "true", 1},
		} {
			statements, path := connection.statements, "$A/db"
			if strings.HasPrefix(statements, "ATTACH") { // The exit closes the main database first.
				statements, path = strings.NewReplacer("TABLE t", "TABLE other.t", "synchronous", "other.synchronous").Replace(statements)+"CREATE TABLE u(value);", "$A/first"
			}
			cases[mode+" "+name] = scriptCase{
				programs: []string{"sqlite3"}, ignoredReason: "killed", expectedOutput: fmt.Sprintf("%d|1\nok", connection.expectedRowCount),
				script: defineRunSQL + fmt.Sprintf(`(exec sqlite3 -bail %s "%s" ".system %s" ".system kill -9 $BASHPID") >/dev/null || [ $? = 137 ]
					run_sql $B/db 'SELECT count(*), sum(value = zeroblob(400000)) FROM t; PRAGMA integrity_check'`, path, statements, connection.lastCommand),
			}
		}
	}
	runScriptCases(t, cases)
}

// The connection has a base for the journal's name from examining a void journal. It reads the next one's first byte
// at each attempt while a reader's lock delays the rollback, which uses up the opens that can confirm a reload.
func TestSQLiteRollbackOfAnotherConnectionsJournalIsNoConflict(t *testing.T) {
	rollback := newPythonCase(`
import sqlite3, sys
database = sqlite3.connect(A / "db", isolation_level=None, timeout=60)
database.executescript("CREATE TABLE t(value); INSERT INTO t VALUES (1)")
for _ in range(2):
    subprocess.run(["dd", "if=/dev/zero", f"of={B}/db-journal", "count=1", "status=none"], check=True)
    database.execute("SELECT * FROM t").fetchall()
    subprocess.run([sys.executable, "-c", f"""import os, sqlite3
database = sqlite3.connect('{B}/db', isolation_level=None, timeout=60)
database.executescript("PRAGMA cache_size=5; BEGIN IMMEDIATE; UPDATE t SET value = 0; INSERT INTO t VALUES (randomblob(1000000))")
os.kill(os.getpid(), 9)"""])
    reader = subprocess.Popen([sys.executable, "-c", f"""import fcntl, time
file = open('{B}/db'); fcntl.lockf(file, fcntl.LOCK_SH, 510, 2**30 + 2); print(flush=True); time.sleep(1)"""], stdout=subprocess.PIPE)
    reader.stdout.readline()
    database.execute("INSERT INTO t VALUES (1)")
    reader.wait()
print(*database.execute("SELECT sum(value) FROM t").fetchone())`, "3")
	rollback.ignoredReason = "killed"
	runScriptCases(t, map[string]scriptCase{"delete": rollback})
}
