package posix

import (
	"context"
	"fmt"
	"testing"

	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

// Each script starts with "whole" in $A/f, and asserts a result that the mount cannot deliver.
func TestKnownLimitsOfSaves(t *testing.T) {
	testenv.RequirePrograms(t, "python3")
	cases := map[string]func(*testing.T, testshell.Case){}
	for name, limit := range map[string]struct{ knownIssue, script string }{
		"killed mapper beside a live one": {"mapped-writes-have-no-author", `
live, killed = (Process().run("m = mmap.mmap(os.open(A + '/f', os.O_RDWR), 0)") for _ in range(2))
killed.run("m[:1] = b'K'").kill()
live.run("m[4:] = b'L'; m.flush()")
assert_content(B + "/f", b"wholL")`},
		"old content after a whole read": {"read-is-taken-for-a-reload", `
content = read_file(A + "/f")
save_file(B + "/f", b"colleague")
checksum = hash(read_file(A + "/f"))
with contextlib.suppress(OSError): write_file(A + "/f", content + b"!")
assert list_conflicts(), "the colleague's save was overwritten unlisted"`},
		"old content after a partial read": {"read-is-taken-for-a-reload", `
content = read_file(A + "/f")
save_file(B + "/f", b"colleague" * 5000)
header = os.read(os.open(A + "/f", os.O_RDONLY), 64)
assert_errno(errno.ESTALE, write_file, A + "/f", content + b"!")`},
		"close before a failing exit": {"close-precedes-the-outcome", `
subprocess.run([sys.executable, "-c", f"with open('{A}/f', 'w') as file: file.write('half'); raise SystemExit(1)"])
assert_content(B + "/f", b"whole")`},
		"command that is killed before its output": {"close-precedes-the-outcome", `
subprocess.run(["bash", "-c", "timeout 1 sleep 100 >$A/f"])
assert_content(B + "/f", b"whole")`},
		"shell that ignores a refused close": {"close-precedes-the-outcome", `
script = "{ echo mine; echo colleague | dd of=$B/f status=none; } >$A/f"
assert subprocess.run(["bash", "-c", script]).returncode != 0, "the shell reports success"`},
		"copy of an old version": {"save-without-a-read-is-unchecked", `
subprocess.run(["cp", A + "/f", "local"], check=True)
save_file(B + "/f", b"colleague")
subprocess.run(["cp", "local", A + "/f"])
assert_content(B + "/f", b"colleague")`},
		"name that was deleted since the read": {"save-without-a-read-is-unchecked", `
content = read_file(A + "/f")
subprocess.run(["rm", B + "/f"], check=True)
assert_errno(errno.ESTALE, write_file, A + "/f", content)`},
		"old content after a removal by a child": {"uncertain-stale-save-is-not-refused", `
content = read_file(A + "/f")
save_file(B + "/f", b"colleague")
subprocess.run(["rm", A + "/f"], check=True)
assert_errno(errno.ESTALE, write_file, A + "/f", content)`},
		"output before that of a killed helper": {"output-before-a-killed-helper-is-not-saved", `
subprocess.run(["bash", "-c", "{ echo header; bash -c 'echo helper; kill $$'; true; } >$A/f"], check=True)
assert_content(B + "/f", b"header\nhelper\n")`},
		"save in place beside an unsaved truncation": {"save-beside-a-truncation-lands-on-old-content", `
rewriter = Process().run("d = os.open(A + '/f', os.O_WRONLY | os.O_TRUNC); os.write(d, b'.new')")
Process().run("d = os.open(A + '/f', os.O_WRONLY); os.write(d, b'H'); os.close(d)")
content = read_file(B + "/f")
assert content in (b"whole", b"Hnew"), content`},
		"time that the writer has seen": {"observed-time-precedes-the-commit", `
writer = Process().run("d = os.open(A + '/f', os.O_WRONLY | os.O_TRUNC); os.write(d, b'new'); os.fstat(d)")
write_file(B + "/target", read_file(B + "/f"))
writer.run("os.close(d)")
assert os.stat(B + "/f").st_mtime_ns > os.stat(B + "/target").st_mtime_ns, "the target is newer than its changed source"`},
		"two writers of one cache entry": {"shared-go-cache-gets-estale", `
writers = [Process().run(f"d = os.open('{mount}/entry', os.O_WRONLY | os.O_CREAT); os.write(d, b'%d' % time.time_ns())") for mount in (A, B)]
for writer in writers: writer.run("os.close(d)")`},
		"two programs of one user": {"one-user-acts-as-on-a-local-disk", `
content = read_file(A + "/f")
save_file(A + "/f", b"other program")
assert_errno(errno.ESTALE, write_file, A + "/f", content)`},
		"write to a file that its user has removed": {"one-user-acts-as-on-a-local-disk", `
d = os.open(A + "/f", os.O_WRONLY)
subprocess.run(["rm", A + "/f"], check=True)
os.write(d, b"work")
assert_errno(errno.ESTALE, os.close, d)`},
	} {
		cases[name] = func(t *testing.T, c testshell.Case) {
			writeFile(t, c.A+"/f", "whole")
			command := c.WithVariable("SCRIPT", pythonPrelude+processPrelude+limit.script).NewCommand(`printf %s "$SCRIPT" >script.py; python3 script.py`)
			testenv.ExpectFailure(t, limit.knownIssue, 2*c.Timeout, func(context.Context) error {
				if output, err := command.CombinedOutput(); err != nil {
					return fmt.Errorf("%w: %s", err, output)
				}
				return nil
			})
		}
	}
	testshell.RunCases(t, cases)
}
