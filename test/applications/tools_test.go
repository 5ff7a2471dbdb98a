package applications

import (
	"testing"

	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

const createTree = `mkdir -p local/{a/b,empty,read-only}
	for size in 0 1 5000 20000 3000000; do head -c $size /dev/urandom >local/a/$size; done
	echo text >local/read-only/$'\xff\n'; chmod 444 local/read-only/*; chmod 750 local/a/1
	ln local/a/5000 local/a/b/link; ln -s ../1 local/a/b/symlink; ln -s missing local/dangling
	truncate -s 20M local/sparse; echo end >>local/sparse; setfattr -n user.k -v value local/a local/a/1
	find local -exec touch -h -d @1000000000.123456789 {} +
	describe_tree() (cd $1; find . -printf '%p %y %m %n %U %T@ %l\n' | sort; find . -type f -exec sha256sum {} + | sort; getfattr -d a a/1)
	compare_trees() { diff -a <(describe_tree local) <(describe_tree $1); }
`

func TestArchivers(t *testing.T) {
	testenv.RequirePrograms(t, "setfattr")
	testshell.RunCases(t, map[string]func(*testing.T, testshell.Case){
		"rsync": func(t *testing.T, c testshell.Case) {
			testenv.RequirePrograms(t, "rsync")
			c.AssertOutput(createTree+`rsync() { command rsync --modify-window=-1 "$@"; } # compares nanoseconds
				rsync -aHXS local/ $A/copy; compare_trees $B/copy
				for option in --no-whole-file '--no-whole-file --inplace' --append --delay-updates; do
					for directory in $B $A; do echo more >>local/a/3000000; rsync -aHX $option local/ $directory/copy; done
					compare_trees $B/copy
				done
				rm local/a/0; rsync -aHX --delete local/ $B/copy; rsync -aHX $A/copy/ $B/second; compare_trees $A/second
				rsync -aHX --itemize-changes local/ $A/second`, "")
		},
		"tar": func(t *testing.T, c testshell.Case) {
			testenv.RequirePrograms(t, "tar")
			c.MustRun(createTree + `tar --xattrs --sparse -C local -cf $A/first.tar .; mkdir $A/copy extracted
				for directory in $A $B; do tar --xattrs -C $directory/copy -xpf $B/first.tar; done; compare_trees $A/copy
				tar --xattrs --sparse -C $A/copy -cf $A/second.tar .; tar --xattrs -C extracted -xpf $B/second.tar; compare_trees extracted`)
		},
		"cp and mv": func(_ *testing.T, c testshell.Case) {
			c.MustRun(createTree + `cp -a local $A/first; cp -a $B/first $B/second; mv $A/second $B/third; compare_trees $A/third`)
		},
	})
}
