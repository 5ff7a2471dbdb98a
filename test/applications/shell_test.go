package applications

import "testing"

func TestRedirections(t *testing.T) {
	runScriptCases(t, map[string]scriptCase{
		"group of programs":  {script: `echo old >$B/f; { echo 1; /bin/echo 2; echo 3 | cat; (echo 4); echo 5; } >$A/f; cat $B/f`, expectedOutput: "1\n2\n3\n4\n5"},
		"/dev/stdout":        {script: `echo old >$B/f; sh -c 'echo 1 >/dev/stdout; echo 2 >>/dev/stdout' >$A/f; cat $B/f`, expectedOutput: "1\n2"},
		"only /dev/stdout":   {script: `echo old >$B/f; sh -c 'echo 1 >/dev/stdout' >$A/f; cat $B/f; { /bin/echo 2 >/dev/stdout; } >$A/f; cat $B/f`, expectedOutput: "1\n2"},
		"/dev/stderr":        {script: `echo old >$B/f; sh -c 'echo 1; echo 2 >>/dev/stderr; echo 3' >>$A/f 2>&1; cat $B/f`, expectedOutput: "old\n1\n2\n3"},
		"program's output":   {script: `echo old >$B/f; seq 3 | sort -r -o /dev/stdout >$A/f; cat $B/f; seq 2 | dd of=/dev/stdout status=none >$A/f; cat $B/f`, expectedOutput: "3\n2\n1\n1\n2"},
		"tee to /dev/stdout": {script: `echo old >$B/f; echo 1 | tee /dev/stdout >$A/f; cat $B/f`, expectedOutput: "1"},
		"one file twice":     {script: `echo old >$B/f; sh -c 'echo 1; echo 2 >&2' >$A/f 2>>$A/f; cat $B/f; sh -c 'echo 3' >$A/f 2>$A/f; cat $B/f`, expectedOutput: "1\n2\n3"},
		"here-documents": {script: `mkdir $A/tmp; TMPDIR=$A/tmp; cat >$A/f <<<"$(seq 100000)"; wc -l <$B/f; cat >$B/f <<-END
			$(seq 50000)
			END
			wc -l <$A/f; ls $B/tmp`, expectedOutput: "100000\n50000"},
		"tee":                    {script: `for directory in $A $B $A; do seq 50000 | tee $directory/{f,g} | tee -a $directory/h >$directory/i; done; cat $B/{f,g,h,i} | wc -l`, expectedOutput: "300000"},
		"sort onto its input":    {script: `seq 3 >$A/f; sort -r -o $B/f $B/f; cat $A/f; sort -o $A/f $A/f; cat $B/f`, expectedOutput: "3\n2\n1\n1\n2\n3"},
		"unlink and rewrite":     {script: `seq 3 >$B/f; { rm $A/f; sort -r >$A/f; } <$A/f; cat $B/f`, expectedOutput: "3\n2\n1"},
		"truncation only":        {script: `for command in : true /bin/true 'exec 3'; do echo old >$B/f; (eval "$command>$A/f"); cat $B/f; done; echo old >$B/f; : >$A/f; cat $B/f`},
		"background job":         {script: `echo old >$B/f; mkfifo start; { { read <start; echo 2; } & echo 1; } >$A/f; echo >start; wait $!; cat $B/f`, expectedOutput: "1\n2"},
		"parallel jobs":          {script: `echo old >$B/f; seq 40 | xargs -P 8 -n 1 echo >$A/f; sort -u $B/f | wc -l`, expectedOutput: "40"},
		"script of another user": {needsRoot: true, script: `echo old >$B/f; { echo 1; run_as_user 61001 /bin/echo 2; echo 3; } >$A/f; cat $B/f`, expectedOutput: "1\n2\n3"},
		"detached process": {script: `echo old >$B/f; mkfifo start end; setsid -f sh -c 'read line <start; echo 1; exec >&-; echo >end' >$A/f
			echo >start; read <end; cat $B/f`, expectedOutput: "1"},
		"counter under flock": {needsRoot: true, script: `echo 0 >$A/count; touch $A/lock; chmod 666 $A/{count,lock}
			for directory in $A $B; do for uid in 61001 61002; do
				run_as_user $uid bash -ec 'cd $0; for step in {1..10}; do
					flock lock sh -ec "echo \$((\$(cat count) + 1)) >count"
					{ flock 9; read value <count; echo $((value + 1)) >count; } 9>lock
				done' $directory & jobs+=($!)
			done; done
			for job in ${jobs[@]}; do wait $job; done; cat $A/count`, expectedOutput: "80"},
		"counter that is its own lock": {needsRoot: true, script: `echo 0 >$A/count; chmod 666 $A/count
			for directory in $A $B; do for uid in 61001 61002; do
				run_as_user $uid bash -ec 'cd $0; for step in {1..5}; do
					flock count sh -ec "echo \$((\$(cat count) + 1)) >count"
					{ flock 9; read value <count; echo $((value + 1)) >count; } 9>>count
					{ flock 9; read value <&9; echo $((value + 1)) >count; } 9<>count
				done' $directory & jobs+=($!)
			done; done
			for job in ${jobs[@]}; do wait $job; done; cat $A/count`, expectedOutput: "60"},
	})
}

func TestInterruptedPrograms(t *testing.T) {
	const setUp = `echo old >$B/f; `
	killed := []string{"killed f"}
	killedDuringOpen := newPythonCase(`
import random, time
(B / "f").write_text("old")
# chmod holds the inode's lock, for which the kernel waits after the peer has answered the open.
changer = subprocess.Popen(["python3", "-c", "import os, sys\nwhile True: os.chmod(sys.argv[1], 0o600); os.chmod(sys.argv[1], 0o644)", A / "f"])
for _ in range(200):
    if (child := os.fork()) == 0: os.open(A / "f", os.O_WRONLY | os.O_TRUNC); time.sleep(100)
    time.sleep(random.random() / 500); os.kill(child, 9); os.waitpid(child, 0)
changer.kill(); print((B / "f").read_text())`, "old")
	runScriptCases(t, map[string]scriptCase{
		"timeout":                    {script: setUp + `timeout 3 sh -c 'echo partial; exec sleep 100' >$A/f || cat $A/f $B/f`, expectedOutput: "old\nold", expectedConflicts: killed},
		"timeout before any output":  {script: setUp + `timeout 2 sleep 100 >$A/f || { echo $?; cat $A/f $B/f; }`, expectedOutput: "124"},
		"script that kills a helper": {script: setUp + `sh -c 'sleep 100 & sleep 0.5; kill $!; sleep 0.5' 2>$A/f; cat $B/f`},
		"timeout of a script":        {script: setUp + `timeout 3 sh -c 'echo partial; sleep 100; echo rest' >$A/f || cat $A/f $B/f`, expectedOutput: "old\nold", expectedConflicts: killed},
		"Ctrl-C in a pipeline": {script: setUp + `interrupt_script '{ seq 100000; echo >started; exec sleep 100; } | cat >$A/f'; cat $A/f $B/f`,
			expectedOutput: "old\nold", expectedConflicts: killed},
		"Ctrl-C of tee": {script: setUp + `interrupt_script '{ seq 100000; echo >started; exec sleep 100; } | tee $A/f >/dev/null'; cat $A/f $B/f`,
			expectedOutput: "old\nold", expectedConflicts: killed},
		"closed pipe":     {script: setUp + `seq 1000000 | tee $A/f | head -c 100000 >/dev/null || cat $A/f $B/f`, expectedOutput: "old\nold", expectedConflicts: killed},
		"file size limit": {script: setUp + `(ulimit -c 0 -f 100; seq 1000000 >$A/f) || cat $A/f $B/f`, expectedOutput: "old\nold", expectedConflicts: killed},
		"crash of a program with threads and children": {programs: []string{"python3"}, script: setUp + `ulimit -c 0; python3 -c '
import os, subprocess, sys, threading, time
threading.Thread(target=time.sleep, args=[100]).start()
output = open(sys.argv[1], "wb", buffering=0); output.write(b"partial"); subprocess.run("true"); os.abort()' $A/f || cat $A/f $B/f`, expectedOutput: "old\nold", expectedConflicts: killed},
		"kill during the open":               killedDuringOpen,
		"retry after a kill":                 {script: setUp + `for attempt in 1 2; do sh -c "echo \$0; [ \$0 = 2 ] || kill \$\$" $attempt >$A/f || true; done; cat $B/f`, expectedOutput: "2", expectedConflicts: killed},
		"temporary file of a killed program": {script: setUp + `sh -c 'echo partial; kill $$' >$A/new || true; mv $A/new $A/f || cat $B/f`, expectedOutput: "old", expectedConflicts: []string{"killed new"}},
	})
}
