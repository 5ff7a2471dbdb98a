package posix

import (
	"testing"

	"github.com/pumalo/pumalo/internal/testcluster"
)

// contendedDirectoryScript has both mounts create names in frames without a pause, so that it has an owner.
const contendedDirectoryScript = `
import threading
os.mkdir(A + "/frames")
is_finished, is_contended = threading.Event(), threading.Barrier(3)
def create_exclusively(path): os.close(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY))
def create_names(prefix):
    serial = 0
    while not is_finished.is_set():
        create_exclusively(prefix + str(serial))
        serial += 1
        if serial == 50: is_contended.wait()
def get_errno(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
writers = [threading.Thread(target=create_names, args=[prefix]) for prefix in (A + "/frames/a", B + "/frames/b")]
for writer in writers: writer.start()
is_contended.wait()
try:
    check()
finally:
    is_finished.set()
    for writer in writers: writer.join()
`

func TestExclusiveCreateInAContendedDirectorySeesEveryName(t *testing.T) {
	_, c := startCluster(t, testcluster.Options{})
	runPython(t, c, `
def check():
    for serial, (first, second) in enumerate([(A, B), (B, A)] * 10):
        name = "name%d" % serial
        os.mkdir(first + "/frames/" + name)
        create_exclusively(second + "/frames/%s/%s" % (name, name))

        os.mkdir(first + "/frames/linked" + name)
        os.symlink("linked" + name, first + "/frames/link" + name)
        create_exclusively(second + "/frames/link%s/linked%s" % (name, name))

        os.mkdir(first + "/frames/outside" + name)
        os.symlink(second + "/frames/outside" + name, name)
        create_exclusively(os.path.abspath(name) + "/outside" + name)

        write_file(first + "/frames/read" + name, b"content")
        assert read_file(second + "/frames/read" + name) == b"content"
    for serial, (first, second) in enumerate([(A, B), (B, A)] * 2):
        write_file(first + "/frames/used%d" % serial, b"content")
        assert get_errno(create_exclusively, second + "/frames/used%d" % serial) == errno.EEXIST
        assert read_file(second + "/frames/used%d" % serial) == b"content"
`+contendedDirectoryScript)
}

func TestRenameInAContendedDirectorySeesItsTarget(t *testing.T) {
	runProcessScripts(t, map[string]string{"link, directory and scene": `
def check():
    for serial, (first, second) in enumerate([(A, B), (B, A)] * 10):
        source, target = "/frames/%d.tmp" % serial, "/frames/%d" % serial
        write_file(second + source, b"new")
        os.link(first + source, first + target)
        os.rename(second + source, second + target) # Both names are the same file.
        assert os.path.exists(first + source)
        os.unlink(first + target)

        os.rename(second + source, second + target)
        assert os.stat(second + target).st_size == 3 and not os.path.exists(first + source)
        os.rename(first + target, first + source)
        os.mkdir(first + target)
        assert get_errno(os.rename, second + source, second + target) == errno.EISDIR
        os.unlink(first + source)
        assert get_errno(os.rename, second + source, second + target) == errno.ENOENT

        write_file(second + source, b"new")
        write_file(first + target + ".blend", b"unread")
        os.rename(second + source, second + target + ".blend")
    assert [content for _, content in list_conflicts()].count(b"unread") >= 20, "each replaced scene is listed"
` + contendedDirectoryScript})
}
