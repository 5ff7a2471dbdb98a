package posix

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/testshell"
)

// assertVersions runs save on the file f, which contains "old", and checks every content that it published.
func assertVersions(t *testing.T, c testshell.Case, save func(), expected ...string) {
	t.Helper()
	c.MustRun(`echo old | pumalo put - $A/f`)
	save()
	assert.Equal(t, expected[len(expected)-1], c.MustRun(`cat $B/f`))
	history := slices.Compact(c.ReadHistory(c.B + "/f"))
	slices.Reverse(history)
	assert.Equal(t, append([]string{"old"}, expected...), history)
}

func TestOnlyCompleteSavesArePublished(t *testing.T) {
	newShellCase := func(script string, expected ...string) func(*testing.T, testshell.Case) {
		return func(t *testing.T, c testshell.Case) { assertVersions(t, c, func() { c.MustRun(script) }, expected...) }
	}
	newPythonCase := func(script string, expected ...string) func(*testing.T, testshell.Case) {
		return func(t *testing.T, c testshell.Case) {
			assertVersions(t, c, func() { runPython(t, c, script) }, expected...)
		}
	}
	testshell.RunCases(t, map[string]func(*testing.T, testshell.Case){
		"builtin":                 newShellCase(`echo new >$A/f; [ $(<$B/f) = new ]`, "new"),
		"program":                 newShellCase(`/bin/echo new >$A/f; [ $(<$B/f) = new ]`, "new"),
		"both streams":            newShellCase(`sh -c 'printf ne; /bin/true; echo w' &>$A/f`, "new"),
		"pipeline":                newShellCase(`echo new | cat >$A/f`, "new"),
		"group with children":     newShellCase(`{ printf ne; /bin/true; (:); echo w; } >$A/f`, "new"),
		"truncation only":         newShellCase(`: >$A/f; [ ! -s $B/f ]`, ""),
		"truncation beside a log": newShellCase(`exec 3>>$A/f; : >$A/f; [ ! -s $B/f ]`, ""),
		"child that wrote":        newShellCase(`exec 3>$A/f; /bin/echo new >&3; [ $(<$B/f) = new ]`, "new"),
		"exec of a child": newPythonCase(`
with open(A + "/f", "wb", buffering=0) as file:
    file.write(b"ne")
    subprocess.run("true")
    os.system("true")
    file.write(b"w")`, "new"),
		"exec of children while descriptors change": newPythonCase(`
import concurrent.futures
pipes = [os.pipe() for _ in range(300)]
with open(A + "/f", "wb", buffering=0) as file:
    file.write(b"ne")
    for reader, _ in pipes: os.close(reader)
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda _: subprocess.run("true", capture_output=True), range(300)))
    file.write(b"w")`, "new"),
		"exec of the opener": newPythonCase(`
os.dup2(os.open(A + "/f", os.O_WRONLY | os.O_TRUNC | os.O_CLOEXEC), 1)
os.execvp("echo", ["echo", "new"])`, "new"),
		"output of a child": newPythonCase(`
with open(A + "/f", "wb") as file: subprocess.run(["echo", "new"], stdout=file)`, "new"),
		"unrelated descriptor is closed": newPythonCase(`
with open(A + "/f", "wb", buffering=0) as file:
    file.write(b"ne")
    open(A + "/f", "r+b").close()
    subprocess.run(["touch", A + "/f"], check=True)
    file.write(b"w")`, "new"),
		"duplicate from an earlier save is closed": newPythonCase(`
with open(A + "/f", "wb") as file:
    file.write(b"first")
    duplicate = os.dup(file.fileno())
with open(A + "/f", "wb", buffering=0) as file:
    file.write(b"ne")
    os.close(duplicate)
    file.write(b"w")`, "first", "new"),
		"fsync": newPythonCase(`
with open(A + "/f", "wb", buffering=0) as file:
    file.write(b"ne")
    assert (read_file(A + "/f"), os.path.getsize(A + "/f"), read_file(B + "/f")) == (b"ne", 2, b"old\n")
    os.fsync(file)
    assert read_file(B + "/f") == b"ne"
    file.write(b"w")`, "ne", "new"),
		"truncate by path": newPythonCase(`os.truncate(A + "/f", 1)`, "o"),
		"rename before close": newPythonCase(`
with open(A + "/temporary", "wb", buffering=0) as file:
    file.write(b"new")
    os.rename(A + "/temporary", A + "/f")
    assert read_file(B + "/f") == b"new"`, "new"),
		// The kernel's RELEASE of one redirection races with the OPEN of the next.
		"consecutive redirections": func(t *testing.T, c testshell.Case) {
			versions := testshell.DecodeOutput[[]struct{ Size int }](c.Shell, `echo old | pumalo put - $A/f >/dev/null
				for round in {1..300}; do echo new >$A/f; done; pumalo log --json $B/f`)
			assert.Len(t, versions, 301)
			assert.Len(t, slices.Compact(versions), 1)
		},
		"reader keeps its version through a local truncating save": func(t *testing.T, c testshell.Case) {
			runPython(t, c, `
readers = []
for index in range(200):
    write_file(A + "/f", b"%d " % index) # No version extends another, to which a reader would move on.
    readers.append(open(A + "/f", "rb"))
assert [int(reader.read()) for reader in readers] == list(range(200))`)
		},
		"mapping keeps its version through a local truncating save": func(t *testing.T, c testshell.Case) {
			runPython(t, c, `
old = os.urandom(4 << 20)
write_file(B + "/f", old)
with open(A + "/f", "rb") as file: mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
write_file(A + "/f", b"new")
assert mapping[:] == old and read_file(A + "/f") == b"new"`)
		},
		"local reader sees writes in place": func(t *testing.T, c testshell.Case) {
			writeFile(t, c.A+"/f", "old")
			reader, writer := openFile(t, c.A+"/f", os.O_RDONLY), openFile(t, c.A+"/f", os.O_WRONLY)
			writeString(t, writer, "longer")
			assert.Equal(t, "longer", readDescriptor(t, reader))
			assert.Equal(t, "old", readFile(t, c.B+"/f"))
		},
	})
}
