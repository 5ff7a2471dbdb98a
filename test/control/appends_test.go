package control_test

import "testing"

// refusedAppendPrelude opens job.log, and defines append(). A commit of the append is due a second later, or at a read.
const refusedAppendPrelude = `
import errno, os, subprocess
os.chdir(os.environ["A"] + "/shot")
os.umask(0)
def run_shell(script, user=0): subprocess.run(script, shell=True, user=user, stdout=subprocess.DEVNULL, check=True)
def append(): os.write(writer, b"late" * 250)
def close_writer():
    try: os.close(writer)
    except OSError as error: print(errno.errorcode[error.errno])
run_shell("printf first >job.log")
reader, writer = os.open("job.log", os.O_RDONLY), os.open("job.log", os.O_WRONLY | os.O_APPEND)
`

// A refused append that stayed in its buffer would fail other processes' calls, and commit once the refusal ends.
func TestRefusedAppendFailsOnlyItsWriter(t *testing.T) {
	const checkOut = `run_shell("pumalo checkout .", 61001); append()` + "\n"
	const checkIn = "\n" + `run_shell("pumalo checkin .", 61001); close_writer()`
	newCase := func(script, expected string) func(*testing.T, usersCase) {
		return func(_ *testing.T, c usersCase) {
			c.WithVariable("SCRIPT", refusedAppendPrelude+script).AssertOutput(`python3 -c "$SCRIPT"; cat $B/shot/job.log; echo
				pumalo conflicts --json $A | grep -o -e checked_out -e '"quota"'`, expected)
		}
	}
	runUsersCases(t, map[string]func(*testing.T, usersCase){
		"reads under a checkout": newCase(checkOut+`print(os.read(reader, 5), open("job.log").read())`+checkIn,
			"b'first' first\nEACCES\nfirst\nchecked_out"),
		"the holder's append": newCase(checkOut+`run_shell("/bin/echo -n +holder >>job.log", 61001)`+checkIn,
			"EACCES\nfirst+holder\nchecked_out"),
		"the holder's rename": newCase(checkOut+`run_shell("mv job.log moved && mv moved job.log", 61001)`+checkIn,
			"EACCES\nfirst\nchecked_out"),
		// The write is checked against the quotas of the directory of its open, and the commit against those of every name.
		"reads under a quota": newCase(`run_shell("ln job.log sub; pumalo quota set sub 512B"); append()
print(os.read(reader, 5), open("job.log").read())
run_shell("pumalo quota remove sub"); close_writer()`, "b'first' first\nEDQUOT\nfirst\n\"quota\""),
	})
}
