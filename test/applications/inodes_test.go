package applications

import "testing"

// The kernel keeps the inode of a file through a change of its owner.
func TestNewOwnerMayUseTheFileAtOnce(t *testing.T) {
	cases := map[string]scriptCase{}
	for _, create := range []string{"touch", "mkfifo"} {
		for _, mount := range []string{"A", "B"} {
			cases[create+", and chown on "+mount] = scriptCase{needsRoot: true, expectedOutput: "600", script: `chmod 1777 $A; ` + create + ` $A/f
				chown 61001 $` + mount + `/f; run_as_user 61001 perl -e 'chmod 0600, $ARGV[0] or die $!' $A/f; stat -c %a $B/f
				chown 61002 $` + mount + `/f; run_as_user 61002 unlink $A/f`, programs: []string{"perl"}}
		}
	}
	runScriptCases(t, cases)
}

func TestBindMountsAndWatchesSurviveSaves(t *testing.T) {
	runScriptCases(t, map[string]scriptCase{
		"bind mount of a file": {needsRoot: true, script: `echo 0 >$A/f; touch bound; unshare -m bash -ec 'mount --bind $A/f bound
			for path in $A/f $B/f bound $B/f; do echo $((++value)) >$path; cat bound $A/f $B/f; done | xargs; echo 5 >>bound; cat $B/f'`,
			expectedOutput: "1 1 1 2 2 2 3 3 3 4 4 4\n4\n5"},
		"bind mount of a file that has a reader": {needsRoot: true, script: `echo 0 >$A/f; touch bound; unshare -m bash -ec 'mount --bind $A/f bound
			for path in $A/f $B/f; do exec 3<$A/f; echo $((++value)) >$path; cat $A/f - <&3; exec 3<&-; cat bound; done | xargs'`,
			expectedOutput: "1 0 1 2 1 2"},
		"bind mount of a directory": {needsRoot: true, script: `mkdir $A/d bound; unshare -m bash -ec 'mount --bind $A/d bound
			echo 1 >$B/d/f; cat bound/f; mv $B/d $B/e; ls $A; sed -i s/1/2/ bound/f; cat $B/e/f'`, expectedOutput: "1\ne\n2"},
		"watch of a file": {programs: []string{"inotifywait"}, script: `echo 0 >$A/f
			inotifywait -m -e close_write --format %e $A/f >events 2>errors & watcher=$!; trap 'kill $watcher' EXIT; wait_until grep -q established errors
			has_events() { [ $(wc -l <events) -ge $1 ]; }
			for value in 1 2 3 4 5; do echo remote >$B/f; cat $A/f >/dev/null; echo $value >$A/f; wait_until has_events $value; done; wc -l <events`, expectedOutput: "5"},
		"watch of a file that had a reader": {programs: []string{"inotifywait"}, script: `echo 0 >$A/f
			inotifywait -m -e close_write --format %e $A/f >events 2>errors & watcher=$!; trap 'kill $watcher' EXIT; wait_until grep -q established errors
			exec 3<$A/f; echo 1 >$A/f; exec 3<&-
			until [ -s events ]; do echo 2 >$A/f; done; head -1 events`, expectedOutput: "CLOSE_WRITE,CLOSE"},
	})
}
