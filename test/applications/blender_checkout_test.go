package applications

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestBlenderCannotChangeASceneThatAnotherUserHasCheckedOut(t *testing.T) {
	testenv.RequireOptionalPrograms(t, "blender")
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 2})
	cluster.WaitForFormatLevel()
	sh.MustRun(`umask 0; chmod 777 $A; mkdir -p $A/shot scripts/addons
		cp ` + getScriptPath(t, "blender_save.py") + ` scripts; cp ` + getScriptPath(t, "../../../packaging/blender/pumalo_checkouts.py") + ` scripts/addons
		` + blender + `--python-expr "import bpy; bpy.ops.wm.save_as_mainfile(filepath='$A/shot/x.blend')"`)
	sh = sh.WithVariable("BLENDER_USER_SCRIPTS", sh.Directory+"/scripts")
	holder, other := sh.WithUser(testshell.OrdinaryUID), sh.WithUser(testshell.OrdinaryUID+1)
	newSave := func(object, mount string) string {
		return `umask 0; OBJECT=` + object + ` ` + blender + `--addons pumalo_checkouts ` + mount + `/shot/x.blend --python $BLENDER_USER_SCRIPTS/blender_save.py 2>&1`
	}

	holder.MustRun(`pumalo checkout $A/shot/x.blend --message 'lighting, until Friday'`)
	assert.NotContains(t, holder.MustRun(newSave("added-first", "$A")), "checked out")
	for _, backupCount := range []string{"1", "0"} {
		result := other.WithVariable("BACKUP_COUNT", backupCount).RunScript(newSave("added-refused", "$B"))
		require.Equal(t, 9, result.ExitCode, result.Stdout)
		assert.Regexp(t, `Pumalo: /shot/x.blend is checked out by 61001 on peer1 since .*: lighting, until Friday`, result.Stdout)
		assert.Contains(t, result.Stdout, "Permission denied")
	}
	for _, command := range []string{`mv $B/shot/x.blend $B/shot/y.blend`, `rm -f $B/shot/x.blend`, `mv $B/shot $B/moved`} {
		other.AssertFailure(command, 1, "Permission denied")
	}
	other.AssertOutput(`ls $B/shot`, "x.blend\nx.blend1")

	holder.MustRun(newSave("added-second", "$B") + `; pumalo checkin $B/shot/x.blend`)
	other.MustRun(newSave("added-third", "$B"))
	assert.Equal(t, "added-first\nadded-second\nadded-third", listAddedObjects(testshell.Case{Shell: sh}, "$A/shot/x.blend"))
}
