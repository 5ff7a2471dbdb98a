package posix

import (
	"testing"

	"github.com/pumalo/pumalo/internal/testcluster"
)

func TestSaveOnTheSameWorkstationMakesAnotherStale(t *testing.T) {
	runProcessScripts(t, map[string]string{
		"scene, by the user's other process": `
write_file(A + "/s.blend", b"base")
reader = Process().run("import threading; thread = threading.Thread(target=read_file, args=[A + '/s.blend']); thread.start(); thread.join()")
Process().run("write_file(A + '/s.blend', b'winner')")
reader.run("write_file(A + '/s.blend', b'stale')", "ESTALE")
assert_content(B + "/s.blend", b"winner")`,
		"another user's command": `
os.umask(0); write_file("local", b"winner")
for change in "mv $A/new $A/f", "rm $A/f", "put local $A/f --replaces $(pumalo stat --json $A/f | grep -oP '\"version_id\": ?\"\\K\\w+')":
    write_file(A + "/new", b"winner"); save_file(A + "/f", b"base")
    writer = Process(user_id=61001).run(f"d = os.open(A + '/f', os.O_RDWR); os.write(d, b'{change[:2]}..')")
    subprocess.run("pumalo " + change, shell=True, check=True)
    writer.run("os.close(d)", "ESTALE")
    assert not os.path.exists(B + "/f") or read_file(B + "/f") == b"winner"
    assert list_conflicts()[:1] == [("stale", change[:2].encode() + b"..")], (change, list_conflicts())`,
	})
}

// Another process's lock shows the peer that the first one has expired, before its holder releases it.
func TestUnlockFailsAfterThePeerHasLearnedOfTheExpiry(t *testing.T) {
	runWithSteps(t, testcluster.Options{}, `
holder = Process().run("d = os.open(A + '/f', TRUNCATE); fcntl.flock(d, fcntl.LOCK_EX); os.write(d, b'refused')")
with pause_peer():
    Process().run("d = os.open(B + '/f', os.O_RDWR); fcntl.flock(d, fcntl.LOCK_EX); os.write(d, b'winner'); os.close(d)")
Process().run("d = os.open(A + '/f', os.O_RDONLY); fcntl.flock(d, fcntl.LOCK_SH); assert os.read(d, 99) == b'winner'; os.close(d)")
holder.run("fcntl.flock(d, fcntl.LOCK_UN)", "EIO").run("os.close(d)", "EIO")
assert_content(A + "/f", b"winner")
assert list_conflicts() == [("lock_lost", b"refused")]`, nil)
}
