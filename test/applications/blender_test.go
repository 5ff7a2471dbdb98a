package applications

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

const blender = `blender --background --factory-startup -noaudio --threads 1 --python-exit-code 9 `

func listAddedObjects(c testshell.Case, scenePath string) string {
	return c.MustRun(blender + scenePath + ` --python-expr 'import bpy; print(*bpy.data.objects.keys(), sep="\n")' | grep ^added`)
}

func TestBlenderStaleSaveIsRefusedAndRecoverable(t *testing.T) {
	testenv.RequireOptionalPrograms(t, "blender")
	newCase := func(backupCount string) func(*testing.T, testshell.Case) {
		return func(t *testing.T, c testshell.Case) {
			c.MustRun(blender + `--python-expr "import bpy; bpy.ops.wm.save_as_mainfile(filepath='$A/x.blend')"`)
			sh := c.WithVariable("SCRIPT", getScriptPath(t, "blender_save.py")).WithVariable("BACKUP_COUNT", backupCount)
			const secondSave = `OBJECT=added-second ` + blender + `$B/x.blend --python "$SCRIPT"`
			result := sh.WithVariable("BEFORE_SAVE", `OBJECT=added-first `+blender+`$A/x.blend --python "$SCRIPT"`).RunScript(secondSave)
			require.Equal(t, 9, result.ExitCode, result.Stdout)
			assert.Contains(t, result.Stdout, "file saved with @")
			assert.Equal(t, "added-first", listAddedObjects(c, "$B/x.blend"))

			conflicts := testshell.DecodeOutput[[]struct {
				VersionID string `json:"version_id"`
			}](c.Shell, `pumalo conflicts --json $B/x.blend`)
			require.Len(t, conflicts, 1)
			c.MustRun(`pumalo get --version ` + conflicts[0].VersionID + ` $B/recovered.blend`)
			assert.Equal(t, "added-second", listAddedObjects(c, "$A/recovered.blend"))

			sh.MustRun(secondSave)
			assert.Equal(t, "added-first\nadded-second", listAddedObjects(c, "$A/x.blend"))
		}
	}
	testshell.RunCases(t, map[string]func(*testing.T, testshell.Case){"with a backup": newCase("1"), "without a backup": newCase("0")})
}

// Each Blender claims a frame with an empty file, and skips the frames that exist.
func TestBlenderRendersOneFrameRangeOnEightMounts(t *testing.T) {
	testenv.RequireOptionalPrograms(t, "blender", "oiiotool")
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 8})
	sh.MustRun(blender + `--python-expr "import bpy
scene = bpy.context.scene
scene.frame_end, scene.render.engine, scene.cycles.samples, scene.cycles.use_denoising = 96, 'CYCLES', 4, False
scene.render.resolution_x = scene.render.resolution_y = 128
scene.render.filepath, scene.render.use_placeholder, scene.render.use_overwrite = '//frames/', True, False
bpy.ops.wm.save_as_mainfile(filepath='$A/x.blend')"`)
	log := sh.WithVariable("MOUNTS", strings.Join(cluster.Mounts, " ")).MustRun(`
		printf '%s\n' $MOUNTS | xargs -P 8 -I MOUNT ` + blender + `MOUNT/x.blend --render-anim 2>&1 | grep -vE '^(Fra:| Time:|skipping|Saved|$)'`)
	assert.NotRegexp(t, `(?i)error|stale|cannot`, log)
	sh.AssertOutput(`ls $B/frames | wc -l; oiiotool --stats $B/frames/{0001..0096}.png | grep -c 'Constant: No'`, "96\n96")
}
