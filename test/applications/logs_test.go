package applications

import "testing"

// followLog runs `tail -F` on B for the log $name, whose writer on A has descriptor 3.
const followLog = `echo first >&3; wait_until test -s $B/$name
	tail -F -n +1 -s 0.2 $B/$name >followed 2>errors 3>&- & follower=$!; trap 'kill $follower' EXIT
	wait_for_line() { wait_until grep -qx "$1" followed; }
	wait_for_line first; echo second >&3; wait_for_line second
`

func TestTailFollowsALogFromAnotherMount(t *testing.T) {
	cases := map[string]scriptCase{}
	for logName, openLog := range map[string]string{
		"by name":   `name=render.log; exec 3>$A/$name; `,
		"by append": `name=output; exec 3>>$A/$name; `,
	} {
		for changeName, change := range map[string]string{
			"that grows":             `echo third >&3`,
			"started again, shorter": `exec 3>&-; echo third >$A/$name; exec 3>>$A/$name`,
			"started again, longer":  `exec 3>&-; { seq 100; echo third; } >$A/$name; exec 3>>$A/$name`,
			"rotated":                `mv $A/$name $A/$name.1; exec 3>>$A/$name; echo third >&3`,
			"removed":                `exec 3>&-; rm $A/$name; exec 3>>$A/$name; echo third >&3`,
			"truncated":              `truncate -s 0 $A/$name; echo third >&3`,
		} {
			cases[logName+" "+changeName] = scriptCase{
				script:         openLog + followLog + change + `; wait_for_line third; echo fourth >&3; wait_for_line fourth; grep -avx '[0-9]*' followed`,
				expectedOutput: "first\nsecond\nthird\nfourth",
			}
		}
	}
	runScriptCases(t, cases)
}

func TestLogs(t *testing.T) {
	const rotate = `rotate() { printf '%s {\n%s\nrotate 9\n}\n' $1 "$2" >config; logrotate -f -s state config; }
		`
	cases := map[string]scriptCase{
		"jobs of two users on two mounts share a log": {needsRoot: true, script: `touch $A/farm.log; chmod 666 $A/farm.log
			for directory in $A $B; do for uid in 61001 61002; do
				run_as_user $uid bash -ec 'for line in {1..30}; do echo $$ $line; sleep 0.05; done >>$0/farm.log' $directory & jobs+=($!)
			done; done
			for job in ${jobs[@]}; do wait $job; done; sort -u $A/farm.log | wc -l; wc -l <$B/farm.log`, expectedOutput: "120\n120"},
		"killed job keeps its log": {script: `for name in job.log job.txt; do bash -c 'echo last; kill -9 $$' >>$A/$name || true; done
			bash -c 'echo last; kill -9 $$' >$A/second.log || true; cat $B/{job.log,job.txt,second.log}`, expectedOutput: "last\nlast\nlast"},
		"retry on another mount starts the log again": {script: `for directory in $A $B $A; do
			{ echo started; /bin/echo error >&2; echo ended; } >$directory/job.log 2>&1; done; cat $B/job.log`, expectedOutput: "started\nerror\nended"},
	}
	for _, mount := range []string{"A", "B"} {
		cases["logrotate with create on "+mount] = scriptCase{programs: []string{"logrotate"}, script: rotate + `exec 3>>$A/x.log; echo 1 >&3
			rotate $` + mount + `/x.log $'create\ncompress\ndelaycompress'; echo 2 >&3; exec 3>>$A/x.log; echo 3 >&3
			rotate $` + mount + `/x.log $'create\ncompress\ndelaycompress'; exec 3>>$A/x.log; echo 4 >&3; zcat -f $B/x.log{.2.gz,.1,}`, expectedOutput: "1\n2\n3\n4"}
		cases["logrotate with copytruncate on "+mount] = scriptCase{programs: []string{"logrotate"}, script: rotate + `exec 3>>$A/x.log
			for line in 1 2 3; do echo $line >&3; rotate $` + mount + `/x.log copytruncate; done; echo 4 >&3; cat $B/x.log{.3,.2,.1,}`, expectedOutput: "1\n2\n3\n4"}
	}
	runScriptCases(t, cases)
}
