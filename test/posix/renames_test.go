package posix

import "testing"

func TestRenamesOfTwoWorkstations(t *testing.T) {
	runProcessScripts(t, map[string]string{
		"one source has one winner": `
def claim(mount, kind):
    won = []
    for index in range(60):
        with contextlib.suppress(FileNotFoundError):
            os.rename(f"{mount}/{kind}{index}", f"{mount}/{kind}{index}.claimed"); won.append(index)
    return won
import concurrent.futures
for kind in "file", "replacement", "directory":
    for index in range(60):
        os.mkdir(f"{A}/{kind}{index}") if kind == "directory" else write_file(f"{A}/{kind}{index}", b"")
        if kind == "replacement": write_file(f"{A}/{kind}{index}.claimed", b"")
    with concurrent.futures.ProcessPoolExecutor(2) as pool:
        won = sorted(sum(pool.map(claim, (A, B), (kind, kind)), []))
    assert won == list(range(60)), (kind, won)`,
		"name that another workstation has just given can be renamed": `
for create in os.mkdir, os.mkfifo:
    create(A + "/first"); os.stat(A + "/first")
    Process().run("os.rename(B + '/first', B + '/second')").kill()
    os.rename(A + "/second", A + "/" + create.__name__)
assert sorted(os.listdir(B)) == ["mkdir", "mkfifo"]`,
	})
}
