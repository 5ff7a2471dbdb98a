package applications

import (
	"cmp"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestOpenImageIO(t *testing.T) {
	testenv.RequireOptionalPrograms(t, "oiiotool", "maketx")
	const createImage = `oiiotool --threads 2 --pattern noise:type=uniform 512x512 3 -d half -o local.exr -o $A/image.exr; `
	testshell.RunCases(t, map[string]func(*testing.T, testshell.Case){
		"maketx": func(t *testing.T, c testshell.Case) {
			c.MustRun(createImage + `for directory in $B $A $B; do maketx --threads 2 $directory/image.exr -o $directory/image.tx; done
				maketx --threads 2 local.exr -o local.tx; oiiotool -a local.tx $A/image.tx --diff`)
			assert.Empty(t, c.ReadRefusedSaves(c.A))
		},
		"oiiotool overwrites its input": func(_ *testing.T, c testshell.Case) {
			c.MustRun(createImage + `oiiotool $B/image.exr --flip -o $B/image.exr; oiiotool $A/image.exr --flop -o $A/image.exr
				oiiotool local.exr --rotate180 $B/image.exr --diff`)
		},
	})
}

// PUMALO_USD_PYTHON names an interpreter that has the module pxr, if python3 does not.
func TestUSDSave(t *testing.T) {
	python := cmp.Or(os.Getenv("PUMALO_USD_PYTHON"), "python3")
	if err := exec.Command(python, "-c", "import pxr").Run(); err != nil {
		testenv.SkipOptional(t, "the test needs OpenUSD's module pxr in %s: %v", python, err)
	}
	cases := map[string]func(*testing.T, testshell.Case){}
	for _, extension := range []string{"usdc", "usda"} {
		cases[extension] = func(t *testing.T, c testshell.Case) {
			c.WithVariable("PYTHON", python).WithVariable("SCRIPT", getScriptPath(t, "usd_save.py")).MustRun(`"$PYTHON" "$SCRIPT" ` + extension)
		}
	}
	testshell.RunCases(t, cases)
}
