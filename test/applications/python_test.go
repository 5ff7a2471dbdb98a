package applications

import (
	"os/exec"
	"testing"

	"github.com/pumalo/pumalo/internal/testenv"
)

func newPythonCase(source, expectedOutput string) scriptCase {
	return scriptCase{programs: []string{"python3"}, expectedOutput: expectedOutput, script: `python3 - <<'END'
import os, pathlib, shutil, subprocess, tempfile
A, B = pathlib.Path(os.environ["A"]), pathlib.Path(os.environ["B"])
` + source + "\nEND"}
}

func TestPythonScripts(t *testing.T) {
	runScriptCases(t, map[string]scriptCase{
		"replace by an open temporary file": newPythonCase(`
for value in "123":
    with tempfile.NamedTemporaryFile("w", dir=A, delete=False) as file:
        file.write(value); file.flush(); os.replace(file.name, A / "f")
    print((B / "f").read_text())`, "1\n2\n3"),
		"child fills a temporary file": newPythonCase(`
with tempfile.NamedTemporaryFile(dir=A) as file:
    subprocess.run(["sh", "-c", "echo 1 >$0", file.name], check=True); print(file.read().decode(), end="")
    subprocess.run(["echo", "2"], stdout=file, check=True); print((B / pathlib.Path(file.name).name).read_text(), end="")
descriptor, name = tempfile.mkstemp(dir=A)
subprocess.run(["sh", "-c", "echo 3 >$0", name], check=True); os.close(descriptor); os.rename(name, A / "f"); print((B / "f").read_text(), end="")`, "1\n1\n2\n3"),
		"child reads an unsaved temporary file": newPythonCase(`
with tempfile.NamedTemporaryFile("w", dir=A) as file:
    file.write("1\n"); file.flush(); subprocess.run(["cat", file.name], check=True)
with tempfile.TemporaryFile(dir=A) as file:
    subprocess.run(["echo", "2"], stdout=file, check=True); file.seek(0); subprocess.run("cat", stdin=file, check=True)
print(os.listdir(B))`, "1\n2\n[]"),
		"parent reads back the output of a child": newPythonCase(`
for mode in "w+", "a+":
  for name in "f", "f.log":
    with open(A / name, mode) as file:
        file.write("1"); file.flush(); subprocess.run(["printf", "2"], stdout=file, check=True); file.write("3"); file.seek(0); print(file.read())`, "123\n123\n123123\n123123"),
		"pool of workers writes one file": newPythonCase(`
import multiprocessing
with open(A / "f", "wb") as file: file.truncate(8)
def write_part(index):
    with open(A / "f", "r+b") as file: file.seek(index); file.write(b"%d" % index)
with multiprocessing.get_context("fork").Pool(4) as pool: pool.map(write_part, range(8))
print((B / "f").read_text())`, "01234567"),
		"backup before a reload": newPythonCase(`
(A / "f").write_text("0")
for directory in A, B, A:
    shutil.copy2(directory / "f", directory / "backup"); (directory / "f").write_text(str(int((directory / "f").read_text()) + 1))
print((B / "f").read_text())`, "3"),
		"backup between a reload and a save": newPythonCase(`
(A / "f").write_text("0"); (A / "f").read_text()
subprocess.run(["sh", "-c", "echo 1 >$B/f"], check=True)
value = int((A / "f").read_text()); shutil.copy2(A / "f", A / "backup"); (A / "f").write_text(str(value + 1))
print((B / "f").read_text())`, "2"),
		"append to an archive": newPythonCase(`
import zipfile
for index, directory in enumerate([A, B, A, B]):
    subprocess.run(["python3", "-c", "import sys, os, zipfile\nwith zipfile.ZipFile(sys.argv[1], 'a') as archive: archive.writestr(sys.argv[2], os.urandom(500000))", directory / "f.zip", str(index)], check=True)
print(zipfile.ZipFile(A / "f.zip").namelist())`, "['0', '1', '2', '3']"),
	})
}

func TestNumPyMemoryMaps(t *testing.T) {
	if err := exec.Command("python3", "-c", "import numpy").Run(); err != nil {
		testenv.SkipOptional(t, "the test needs the module numpy in python3: %v", err)
	}
	const createArray = `
import numpy
array = numpy.lib.format.open_memmap(A / "f.npy", "w+", "int64", (4, 100000)); array[:] = 1; array.flush()
`
	killed := newPythonCase(createArray+`
del array
subprocess.run(["python3", "-c", "import numpy, os, sys; array = numpy.load(sys.argv[1], mmap_mode='r+'); array[0] += 1; os.kill(os.getpid(), 9)", A / "f.npy"])
print(numpy.load(B / "f.npy").sum(), numpy.load(A / "f.npy").sum())`, "400000 400000")
	killed.expectedConflicts = []string{"killed f.npy"}
	runScriptCases(t, map[string]scriptCase{
		"flush": newPythonCase(createArray+`
mapped = numpy.load(B / "f.npy", mmap_mode="r"); array[1] = 2; array.flush(); print(mapped.sum(), numpy.load(B / "f.npy").sum())`, "400000 500000"),
		"workers fill their rows": newPythonCase(createArray+`
import multiprocessing
def fill_inherited_row(index): array[index] += 1; array.flush()
def fill_opened_row(index): opened = numpy.load(A / "f.npy", mmap_mode="r+"); opened[index] += 1; opened.flush()
with multiprocessing.get_context("fork").Pool(4) as pool:
    for fill_row in fill_inherited_row, fill_opened_row: pool.map(fill_row, range(4)); print(numpy.load(B / "f.npy").sum())`, "800000\n1200000"),
		"exit without a flush": newPythonCase(createArray+`
del array
for directory in A, B, A:
    subprocess.run(["python3", "-c", "import numpy, sys; array = numpy.load(sys.argv[1], mmap_mode='r+'); array += 1", directory / "f.npy"], check=True)
print(numpy.load(B / "f.npy").sum())`, "1600000"),
		"killed before a flush": killed,
	})
}
