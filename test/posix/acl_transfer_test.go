package posix

import (
	"fmt"
	"testing"

	"github.com/pumalo/pumalo/internal/testshell"
)

// defineShowACL defines a function that prints the access ACL of a file on one line.
const defineShowACL = `show_acl() { echo $(getfacl -acnpE $1); }; `

func checkACLOfReplacedLocalFile(_ *testing.T, c testshell.Case) {
	c.MustRun(`echo new >$A/source; mkdir $B/local; cd $LOCAL; umask 022
		for directory in $LOCAL $B/local; do
			touch $directory/{shared,denied,plain}; setfacl -m u:61002:rw,g::-,o::- $directory/shared; setfacl -m u:61002:- $directory/denied
			chmod 640 $directory/plain; setfacl -d -m u:61003:r $directory
			for file in $directory/{shared,denied,plain}; do
				getfacl -np $file >expected; pumalo get $A/source $file; getfacl -np $file | diff expected - >&2; cmp $A/source $file
			done
		done`)
}

func checkMergedACLEntries(_ *testing.T, c testshell.Case) {
	const (
		export = `pumalo export $tree $copy`
		get    = `mkdir $copy; setfacl -d -m u:61004:rw $copy; pumalo get $tree/file $copy/file`
	)
	for index, test := range []struct{ fetch, treeChange, localChange, expected string }{
		{export, `setfacl -x u:61002`, `setfacl -m u:61004:r`, "user::rw- user:61003:rw- user:61004:r-- group::--- mask::rw- other::---"},
		{export, `setfacl -m u:61004:-`, `setfacl -x u:61002`, "user::rw- user:61003:rw- user:61004:--- group::--- mask::rw- other::---"},
		{export, `setfacl -b`, `chmod u+x`, "user::rwx group::--- other::---"},
		{export, `setfacl -b`, `setfacl -m u:61004:r`, "user::rw- user:61004:r-- group::--- mask::rw- other::---"},
		{get, `true`, `true`, "user::rw- user:61002:rw- user:61003:rw- group::--- mask::rw- other::---"},
		{get, `setfacl -x u:61002`, `chmod u+x`, "user::rwx user:61003:rw- group::--- mask::rw- other::---"},
		{export + `; setfacl -x u:61002 $tree/file; pumalo get $tree/file $copy/file`, `true`, `true`, "user::rw- user:61003:rw- group::--- mask::rw- other::---"},
	} {
		variables := fmt.Sprintf(`tree=$A/%d copy=$LOCAL/%[1]d; `, index)
		c.MustRun(variables + `mkdir $tree; echo text >$tree/file; setfacl -m u:61002:rw,u:61003:rw,g::-,o::- $tree/file
			` + test.fetch + `; ` + test.treeChange + ` $tree/file; ` + test.localChange + ` $copy/file`)
		for range 2 {
			c.AssertOutput(defineShowACL+variables+`echo more >>$copy/file; pumalo publish $copy $tree >&2; show_acl $tree/file`, test.expected)
		}
	}
}
