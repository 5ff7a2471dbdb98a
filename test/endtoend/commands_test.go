package endtoend

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestFileCommands(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{})
	other := sh.WithSocket(cluster.GetNode("peer2").Socket)
	sh.AssertOutput(`pumalo ls --json`, "[]")
	sh.MustRun(`pumalo mkdir -p /shots/010 /archive; echo one >scene; head -c 5000000 /dev/urandom >texture`)

	first := testshell.DecodeOutput[versionJSON](sh, `pumalo put scene /shots/010/scene --json`)
	assert.Equal(t, first, testshell.DecodeOutput[versionJSON](other, `pumalo stat /shots/010/scene --json`))
	assert.EqualValues(t, 4, first.Size)
	second := testshell.DecodeOutput[versionJSON](other, `echo two | pumalo put - /shots/010/scene --json --replaces `+first.VersionID)
	assert.Equal(t, first.Identity, second.Identity)
	assert.Greater(t, second.CommitIndex, first.CommitIndex)
	assert.Contains(t, sh.MustRun(`pumalo stat /shots/010/scene`), second.VersionID)
	sh.AssertOutput(`pumalo get /shots/010/scene`, "two")
	sh.AssertOutput(`pumalo get --version `+first.VersionID, "one")
	sh.AssertOutput(fmt.Sprint(`pumalo get /shots/010/scene --at @`, first.CommitIndex), "one")

	sh.MustRun(`pumalo put texture /shots/010/; pumalo put /dev/null /shots/010/empty`)
	other.MustRun(`pumalo get /shots/010/texture copy; cmp texture copy; pumalo get /shots/010/empty .; cmp empty /dev/null`)
	blocks := testshell.DecodeOutput[locateJSON](other, `pumalo locate /shots/010/texture --json`).Blocks
	assert.Greater(t, len(blocks), 1)
	for _, block := range blocks {
		assert.GreaterOrEqual(t, len(block.Holders), 3)
		assert.Subset(t, []string{"peer1", "peer2", "peer3", "peer4"}, block.Holders)
	}
	other.AssertOutput(`pumalo ls /shots/010`, "empty\nscene\ntexture")
	assert.Regexp(t, `^-rw-r--r-- \S+ +5000000 .* texture$`, other.MustRun(`pumalo ls -l /shots/010/texture`))
	other.AssertOutput(`pumalo __complete get /shots/010/s`, "/shots/010/scene\n:4")
	other.MustRun(`pumalo completion bash | bash -n`)

	sh.MustRun(`pumalo mv /shots/010/scene /shots/010/final; pumalo mv /shots/010/final /shots/010/empty /archive; pumalo rm /archive/empty`)
	other.AssertOutput(`pumalo rm -rf /shots /missing; pumalo ls /; pumalo ls /archive`, "archive\nfinal")
	other.AssertOutput(fmt.Sprint(`pumalo ls /shots/010 --at @`, second.CommitIndex), "scene")
}

func TestBadInputChangesNothing(t *testing.T) {
	_, sh := testshell.StartCluster(t, testcluster.Options{})
	sh.MustRun(`echo text >local; pumalo mkdir -p /d/sub; pumalo put local /d/f`)
	const listEverything = `pumalo ls --json /; pumalo ls --json /d; ls -A; cat local`
	before := sh.MustRun(listEverything)
	for _, example := range []struct {
		script   string
		exitCode int
		message  string
	}{
		{`pumalo put local /d/f`, 3, "--replaces"},
		{`pumalo put local /d/f --replaces $(printf %064d 1)`, 3, "the current version is"},
		{`pumalo put local /d/f --replaces nonsense`, 2, "nonsense"},
		{`pumalo put missing /d/g`, 5, "missing"},
		{`pumalo put . /d/g`, 1, "pumalo publish"},
		{`pumalo put local /d`, 1, "End PATH with /"},
		{`pumalo put local /missing/f`, 5, "mkdir -p"},
		{`pumalo put local /d/f/g`, 1, "not a directory"},
		{`pumalo put local /d/$(printf %0256d 1)`, 1, "too long"},
		{`pumalo put local /.pumalo/at/now/f`, 1, "read-only"},
		{`pumalo get /d/missing local`, 5, `"/d/missing": no such file`},
		{`pumalo get /d local`, 1, "pumalo export"},
		{`pumalo get /d/f missing/local`, 5, "missing/local"},
		{`pumalo get /d/f /dev/full`, 1, "no space left"},
		{`pumalo get --version $(printf %064d 1) local`, 5, "no reachable peer has this version"},
		{`pumalo ls /missing`, 5, "no such file"},
		{`pumalo stat ''`, 2, "PATH is empty"},
		{`pumalo mkdir /d`, 1, "exists"},
		{`pumalo mkdir /a/b`, 5, "-p"},
		{`pumalo mv /d /d/sub`, 1, "its own subtree"},
		{`pumalo mv /missing /d`, 5, "/missing"},
		{`pumalo rm /d`, 1, "-r"},
		{`pumalo rm -rf /`, 1, "root"},
		{`pumalo rm -rf /d/sub/..`, 1, `".."`},
		{`pumalo warm /missing`, 5, "/missing"},
		{`pumalo mount pinned`, 2, "--at"},
		{`pumalo mount --at @999999999 pinned`, 5, "999999999"},
		{`pumalo save-rules add '['`, 1, "not a file name pattern"},
		{`pumalo save-rules remove '*.unknown'`, 5, "save-rules list"},
	} {
		sh.AssertFailure(example.script, example.exitCode, example.message)
	}
	sh.AssertOutput(listEverything, before)
}

func TestInterruptedPutSavesNothing(t *testing.T) {
	_, sh := testshell.StartCluster(t, testcluster.Options{})
	command := sh.NewCommand(`exec pumalo put - /partial`)
	stdin, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = stdin.Write(make([]byte, 5<<20))
	require.NoError(t, err)
	require.NoError(t, command.Process.Signal(syscall.SIGINT))
	assert.EqualError(t, command.Wait(), "exit status 130")
	sh.AssertOutput(`pumalo ls /`, "")
}

func TestCommandsFindThePeerOfAMount(t *testing.T) {
	_, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 2})
	sh = sh.WithSocket("")
	sh.AssertOutput(`echo one >local; pumalo mkdir "$A/d"; pumalo put local "$A/d/f" >/dev/null; cat "$B/d/f"`, "one")
	sh.AssertOutput(`echo two >>"$A/d/f"; ln -s f "$A/d/link"; cd "$B/d"; pumalo ls; pumalo get link`, "f\nlink\none\ntwo")
	sh.AssertOutput(`ln -s d "$A/alias"; ln "$A/d/f" "$A/hard"; pumalo rm -r "$B/alias/"; ls "$A/d"`, "f\nlink")
	sh.AssertFailure(`cd "$B/d"; pumalo rm -r .`, 2, `"."`)
	sh.AssertOutput(`ln "$A/d/f" "$A/d/g"; pumalo rm -r "$B/d"; stat -c %h "$A/hard"; cat "$A/hard"`, "1\none\ntwo")
	sh.AssertFailure(`pumalo mv "$A/hard" "$B/other"`, 2, "two peers")
}

func TestNamesAreBytes(t *testing.T) {
	_, sh := testshell.StartCluster(t, testcluster.Options{})
	const forEachName = `for name in $'\xff' $'\xfe' $'a\nb' $'\e[2Jc' 'é'; do %s; done`
	sh.MustRun(fmt.Sprintf(forEachName, `echo text | pumalo put - "/$name"`))
	sh.AssertOutput(`pumalo ls`, `$'\x1b[2Jc'`+"\n"+`$'a\nb'`+"\né\n"+`$'\xfe'`+"\n"+`$'\xff'`)
	var names []string
	for _, entry := range testshell.DecodeOutput[[]versionJSON](sh, `pumalo ls --json`) {
		names = append(names, entry.Name)
	}
	assert.Equal(t, []string{"\x1b[2Jc", "a\nb", "é", `$'\xfe'`, `$'\xff'`}, names)
	output := sh.MustRun(fmt.Sprintf(forEachName,
		`pumalo stat "/$name"; pumalo log "/$name"; ! echo other | pumalo put - "/$name" --replaces $(printf %064d 1) 2>&1`) + `; pumalo conflicts`)
	assert.NotContains(t, output, "\x1b")
	assert.NotContains(t, output, "\xff")
}

func TestRefusedSaveIsListedAndRecovered(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 2})
	sh.AssertOutput(`pumalo conflicts; pumalo conflicts --json`, "No conflicts.\n[]")
	sh.MustRun(`mkdir "$A/shot"; echo base >"$A/shot/scene"`)
	file, err := os.OpenFile(cluster.Mounts[1]+"/shot/scene", os.O_RDWR, 0)
	require.NoError(t, err)
	sh.MustRun(`echo winner >"$A/shot/scene"`)
	_, err = file.WriteString("refused\n")
	require.NoError(t, err)
	require.ErrorIs(t, file.Close(), syscall.ESTALE)

	conflicts := testshell.DecodeOutput[[]struct {
		Path, Host string
		Winner     struct{ Host string }
	}](sh, `pumalo conflicts "$A/shot" --json`)
	require.Len(t, conflicts, 1)
	assert.Equal(t, []string{"/shot/scene", "peer2", "peer1"}, []string{conflicts[0].Path, conflicts[0].Host, conflicts[0].Winner.Host})
	sh.AssertOutput(`pumalo conflicts /sho --json`, "[]")
	sh.AssertOutput(`$(pumalo conflicts | sed -n 's/ *Recover: *//p'); cat LOCAL "$B/shot/scene"`, "refused\nwinner")
}

func TestSaveRulesBelongToTheCluster(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{})
	sh.MustRun(`pumalo save-rules add '*.sbs'; pumalo save-rules add --descriptor-only '*.usd'; pumalo save-rules remove '*.PSD'`)
	rules := testshell.DecodeOutput[map[string][]string](sh.WithSocket(cluster.GetNode("peer2").Socket), `pumalo save-rules list --json`)
	assert.ElementsMatch(t, []string{"index", "*.usd"}, rules["descriptor_only_patterns"])
	assert.Subset(t, rules["scene_patterns"], []string{"*.blend", "*.sbs"})
	assert.NotContains(t, rules["scene_patterns"], "*.psd")
	assert.NotContains(t, rules["scene_patterns"], "*.usd")
}

func TestTopShowsTheBusiestPathAndWorkstation(t *testing.T) {
	_, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 2})
	result := testshell.DecodeOutput[struct{ Paths, Workstations []struct{ Name string } }](sh, `
		echo text >"$A/busy"; echo text >"$A/idle"
		until [[ -e stop ]]; do read -r <"$B/busy"; done &
		pumalo top --json || true; touch stop; wait`)
	require.ElementsMatch(t, []struct{ Name string }{{"/"}, {"/busy"}}, result.Paths)
	assert.Equal(t, "peer2", result.Workstations[0].Name)
}

func TestWarmedTreeNeedsNoOtherPeer(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Peers: 6, UsesTmpfs: true})
	sh.MustRun(`pumalo mkdir -p /shot/textures; head -c 40000000 /dev/urandom >large; pumalo put large /shot/textures/
		for index in {1..20}; do echo $index | pumalo put - /shot/$index; done`)
	sh = sh.WithSocket(cluster.GetNode("peer6").Socket)
	assert.Subset(t, testshell.DecodeOutput[map[string]int](sh, `pumalo warm /shot --json`), map[string]int{"file_count": 21, "byte_count": 40000051, "skipped_count": 0})
	cluster.Kill("peer1", "peer2", "peer3", "peer4", "peer5")
	sh.MustRun(`pumalo get /shot/textures/large | cmp large; for index in {1..20}; do [[ $(pumalo get /shot/$index) == $index ]]; done`)
}

func TestSocketEnforcesTheCallersPermissions(t *testing.T) {
	_, sh := testshell.StartCluster(t, testcluster.Options{})
	owner, other := sh.WithUser(testshell.OrdinaryUID), sh.WithUser(testshell.OrdinaryUID+1)
	versionID := owner.MustRun(`umask 077; echo secret | pumalo put - /secret`)
	other.AssertFailure(`pumalo get /secret`, 1, "permission denied")
	other.AssertFailure(`pumalo get --version `+versionID, 1, "permission denied")
	other.AssertFailure(`pumalo put /dev/null /secret --replaces `+versionID, 1, "permission denied")
	other.AssertFailure(`pumalo rm /secret`, 1, "not permitted")
	other.AssertFailure(`pumalo top`, 1, "only root")
	other.AssertFailure(`pumalo save-rules add '*.sbs'`, 1, "only root")
	owner.AssertOutput(`pumalo get /secret`, "secret")
}
