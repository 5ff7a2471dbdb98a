package posix

import (
	"testing"

	"github.com/pumalo/pumalo/internal/testcluster"
)

// busyDirectoryScript changes A/show without a pause, so that B holds leases only on its parts.
const busyDirectoryScript = `
import threading
os.makedirs(A + "/show/shot")
write_file(A + "/show/shot/layer", b"")
is_finished = threading.Event()
def change_lock_file():
    while not is_finished.is_set():
        os.close(os.open(A + "/show/lock", os.O_CREAT | os.O_EXCL))
        os.unlink(A + "/show/lock")
writer = threading.Thread(target=change_lock_file)
writer.start()
def walk():
    for _ in range(5): os.stat(B + "/show/shot/layer")
try:
    check()
finally:
    is_finished.set()
    writer.join()
`

func TestLookupsInABusyDirectoryAreCurrent(t *testing.T) {
	_, c := startCluster(t, testcluster.Options{})
	runPython(t, c, `
def check():
    for serial in range(50):
        name = "/show/name%d" % (serial % 3)
        walk()
        assert not os.path.exists(B + name)
        write_file(A + name, b"%d" % serial)
        assert read_file(B + name) == b"%d" % serial
        os.unlink(A + name)
        assert not os.path.exists(B + name)
    for _ in range(3):
        walk()
        os.rename(A + "/show/shot", A + "/show/moved")
        assert not os.path.exists(B + "/show/shot/layer")
        os.rename(A + "/show/moved", A + "/show/shot")
`+busyDirectoryScript)
}

func TestStatOfABusyDirectoryIsCurrent(t *testing.T) {
	_, c := startCluster(t, testcluster.Options{})
	runPython(t, c, `
def check():
    os.symlink("..", A + "/show/shot/parent")
    os.symlink(B + "/show", "outside")
    outside, descriptor = os.path.abspath("outside"), os.open(B + "/show", os.O_RDONLY)
    os.chdir(B + "/show")
    paths = [B + "/show", B + "/show/", B + "/show/.", B + "/show/shot/..", B + "/show/shot/parent", outside, ".", "shot/..", "shot/parent",
             "/proc/self/fd/%d" % descriptor, descriptor]
    for serial, path in enumerate(paths * 5):
        walk()
        os.mkdir(A + "/show/directory%d" % serial)
        assert os.stat(path).st_nlink == 4 + serial, path
`+busyDirectoryScript)
}
