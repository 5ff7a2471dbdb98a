package posix

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

// getPastDirectory returns the path under .pumalo/at, on B, that shows the case's directory as it is now.
func getPastDirectory(c testshell.Case) string {
	stat := testshell.DecodeOutput[struct {
		CommitIndex uint64 `json:"commit_index"`
	}](c.Shell, `touch $A; pumalo stat --json $A`)
	return fmt.Sprintf("%s/.pumalo/at/@%d/%s", filepath.Dir(c.B), stat.CommitIndex, filepath.Base(c.B))
}

func TestHistoryThroughTheMount(t *testing.T) {
	testshell.RunCases(t, map[string]func(*testing.T, testshell.Case){
		"control directory is unlisted and read-only": func(_ *testing.T, c testshell.Case) {
			c.AssertOutput(`echo old >$A/f; ls -a $B/.. | grep -c pumalo || ls $B/../.pumalo`, "0\nat\nversions")
			sh := c.WithVariable("PAST", getPastDirectory(c))
			for _, command := range []string{
				`echo >$PAST/f`, `echo >$PAST/g`, `rm -f $PAST/f`, `chmod 600 $PAST/f`, `touch $PAST`, `mv $PAST/f $B/g`, `mv $B/f $PAST/g`,
				`mkdir $B/../.pumalo/d`, `mkdir $B/../.pumalo/at/d`,
			} {
				sh.AssertFailure(command, 1, "Read-only file system")
			}
			for _, name := range []string{"other", "at/nonsense", "at/@999999999", "versions/xyz", "versions/$(printf %064d 1)"} {
				sh.AssertFailure(`stat $B/../.pumalo/`+name, 1, "No such file or directory")
			}
		},
		"copy restores an old version": func(_ *testing.T, c testshell.Case) {
			c.MustRun(`mkdir -p local/d; head -c 1000000 /dev/urandom >local/d/f; ln -s d/f local/link; cp -a local $A/shot`)
			c.WithVariable("PAST", getPastDirectory(c)).MustRun(`echo damaged >$A/shot/d/f; rm $A/shot/link
				cp -a $PAST/shot $B; diff -r local $A/shot`)
		},
		"pinned mount runs programs and takes locks": func(t *testing.T, c testshell.Case) {
			testenv.RequirePrograms(t, "flock")
			c.AssertOutput(`cp /bin/echo $A; pumalo mount --at now pinned >/dev/null; trap 'pumalo unmount pinned' EXIT
				rm $A/echo; program=pinned/${A##*/}/echo; flock --shared $program $program text`, "text")
		},
		"pinned mount never shows part of a publish": func(_ *testing.T, c testshell.Case) {
			c.AssertOutput(`publish_generation() { for path in local/{a,b,c}/{1..10}; do echo $1 >$path; done; pumalo publish local $A/shot >/dev/null; }
				mkdir -p local/{a,b,c}; publish_generation 0
				(generation=0; until [ -e stop ]; do publish_generation $((++generation)); done) &
				touch seen; while [ $(sort -u seen | wc -l) -lt 8 ]; do
					pumalo mount --at now pinned >/dev/null; cat pinned/${A##*/}/shot/*/* | uniq -c >>seen; pumalo unmount pinned
				done
				touch stop; wait $!; while read -r count generation; do echo $count; done <seen | sort -u`, "30")
		},
	})
}
