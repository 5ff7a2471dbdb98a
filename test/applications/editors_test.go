package applications

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestEditors(t *testing.T) {
	testshell.RunCases(t, map[string]func(*testing.T, testshell.Case){
		"sed": func(t *testing.T, c testshell.Case) {
			c.MustRun(`echo a >$A/f; sed -i s/a/b/ $B/f; sed -i.backup s/b/c/ $A/f`)
			assert.Equal(t, []string{"c", "b", "a", ""}, c.ReadHistory(c.B+"/f"))
		},
		"script that runs sed between its read and its write": func(_ *testing.T, c testshell.Case) {
			c.AssertFailure(`echo a=1 >$A/f; source $A/f; sed -i s/1/2/ $B/f; echo a=$((a + 1)) >$A/f`, 1, "Stale file handle")
			c.AssertOutput(`source $A/f; sed -i s/2/3/ $B/f; source $A/f; echo a=$((a + 1)) >$A/f; cat $B/f`, "a=4")
			c.AssertOutput(`source $A/f; sed -i s/4/0/ $A/f; echo a=$((a + 1)) >$A/f; cat $B/f`, "a=5")
		},
		"vim": func(t *testing.T, c testshell.Case) {
			testenv.RequirePrograms(t, "vim")
			c.AssertOutput(`echo 0 >$A/f; for method in yes no; do for path in $A/f $B/f; do
				vim -Nes -u NONE -c "set backupskip= backupcopy=$method" -c 's/$/a/ | w | s/$/b/ | wq' $path; done; done; ls -A $A; cat $A/f`, "f\n0abababab")
		},
	})
}

// textEditor opens $A/f, runs $CHANGE, optionally reloads, appends "+mine" and saves, confirming every question.
type textEditor struct {
	program, script, reloadCommand string
	// backupStyles has each style's setting, and whether the editor reports an error for a stale save in that style.
	backupStyles map[string]bool
}

var textEditors = []textEditor{{
	program: "vim", reloadCommand: "edit!",
	script:       `vim -Nes -u NONE -c "set backupskip= $STYLE" -c 'call system($CHANGE)' -c "$RELOAD" -c 's/$/+mine/' -c 'write!' -c 'quit!' $A/f`,
	backupStyles: map[string]bool{"backupcopy=yes": false, "backupcopy=no": false, "backupcopy=auto": false, "backup": false, "nowritebackup": true},
}, {
	program: "emacs", reloadCommand: "(revert-buffer t t)",
	script: `emacs -Q --batch --eval "(progn (setq backup-enable-predicate #'identity $STYLE) (find-file \"$A/f\") (insert ?x) (delete-char -1)
		(shell-command \"$CHANGE\") $RELOAD (end-of-line) (insert \"+mine\") (save-buffer))"`,
	backupStyles: map[string]bool{
		"make-backup-files t": true, "backup-by-copying t": false, "file-precious-flag t": false, "version-control t": true, "make-backup-files nil": true,
	},
}}

func (e textEditor) newCase(style, change, reloadCommand, expectedOutput string) scriptCase {
	return scriptCase{programs: []string{e.program}, expectedOutput: expectedOutput, script: fmt.Sprintf(`echo old >$A/f; touch -d @1 $A/f
		export STYLE='%s' CHANGE="%s" RELOAD='%s'; yes %s | { %s >/dev/null || echo error; } || true; cat $B/f`,
		style, change, reloadCommand, map[string]string{"vim": "y", "emacs": "yes"}[e.program], e.script)}
}

func TestEditorsSaveAfterAnotherChange(t *testing.T) {
	cases := map[string]scriptCase{}
	for _, editor := range textEditors {
		for style, reportsError := range editor.backupStyles {
			for method, change := range map[string]string{"by rename": `sed -i s/old/changed/ %s/f`, "in place": `echo changed >%s/f`} {
				prefix := fmt.Sprintf("%s with %s, %s, ", editor.program, style, method)
				cases[prefix+"overwrites a formatter"] = editor.newCase(style, fmt.Sprintf(change, "$A"), "", "old+mine")
				cases[prefix+"reloads a colleague's save"] = editor.newCase(style, fmt.Sprintf(change, "$B"), editor.reloadCommand, "changed+mine")
				stale := editor.newCase(style, fmt.Sprintf(change, "$B"), "", "old+mine")
				if stale.expectedConflicts = []string{"overwritten f"}; reportsError {
					stale.expectedOutput, stale.expectedConflicts = "error\nchanged", nil
				}
				cases[prefix+"overwrites a colleague"] = stale
			}
		}
	}
	runScriptCases(t, cases)
}
