package localapi_test

import (
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
)

var (
	superuser = rpc.Caller{}
	ana       = rpc.Caller{UID: 61001, GID: 61001}
	ben       = rpc.Caller{UID: 61002, GID: 61002}
	// groupMember has ana's group as a supplementary one.
	groupMember = rpc.Caller{UID: 61003, GID: 61003, Groups: []uint32{61001}}
)

func TestPrivateContentIsDeniedOnEveryReadPath(t *testing.T) {
	ctx, cluster := t.Context(), startCluster(t)
	owner, other := cluster.connect(0, ana), cluster.connect(1, ben)
	require.NoError(t, owner.Mkdir(ctx, "/private", 0o750))
	putText(t, owner, "/private/readable", "secret", client.PutOptions{})
	secret := putText(t, owner, "/secret", "secret", client.PutOptions{Mode: 0o640})
	history := fmt.Sprint("/.pumalo/at/@", secret.CommitIndex)
	permitted := []*client.Client{owner, cluster.connect(1, groupMember), cluster.connect(1, superuser)}

	for _, path := range []string{"/secret", "/private/readable", history + "/secret", history + "/private/readable", "/.pumalo/versions/" + secret.VersionID.String()} {
		assert.ErrorIs(t, getError(other.Open(ctx, path)), fs.ErrPermission, path)
		assert.ErrorIs(t, getError(other.Warm(ctx, path, nil)), fs.ErrPermission, path)
		_, _, err := other.Locate(ctx, path)
		assert.ErrorIs(t, err, fs.ErrPermission, path)
		for _, peer := range permitted {
			assert.Equal(t, "secret", readText(t, peer, path))
		}
	}
	assert.ErrorIs(t, getError(other.OpenVersion(ctx, secret.VersionID)), client.ErrAccessDenied)
	assert.ErrorIs(t, getError(other.Stat(ctx, "/private/missing")), client.ErrAccessDenied)
	for _, err := range other.List(ctx, "/private") {
		assert.ErrorIs(t, err, client.ErrAccessDenied)
	}
	warmed, err := other.Warm(ctx, "/", nil)
	require.NoError(t, err)
	assert.Equal(t, client.WarmResult{SkippedCount: 2}, warmed)

	connection, err := rpc.DialLocal(ctx, cluster.listen(1, ben))
	require.NoError(t, err)
	defer connection.Close()
	err = connection.Call(ctx, localapipb.ReadMethod, &localapipb.ReadRequest{Version: secret.VersionID[:], Length: 6}, &localapipb.ReadResponse{})
	assert.ErrorIs(t, err, client.ErrAccessDenied, "a read without an open")
}

func TestChangesNeedPermission(t *testing.T) {
	ctx, cluster := t.Context(), startCluster(t)
	owner, other := cluster.connect(0, ana), cluster.connect(1, ben)
	require.NoError(t, other.Mkdir(ctx, "/shared", 0o777))
	require.NoError(t, owner.Mkdir(ctx, "/shared/ana", 0o755))
	file := putText(t, owner, "/shared/ana/f", "text", client.PutOptions{})
	assert.Equal(t, []uint32{ana.UID, ana.GID}, []uint32{file.UID, file.GID})
	putText(t, owner, "/in-sticky-root", "text", client.PutOptions{Mode: 0o666})
	putText(t, other, "/own", "text", client.PutOptions{})

	for _, content := range []string{"small", strings.Repeat("large", 1<<20)} {
		assert.ErrorIs(t, getError(other.Put(ctx, "/shared/ana/new", strings.NewReader(content), client.PutOptions{})), client.ErrAccessDenied)
		assert.ErrorIs(t, getError(other.Put(ctx, "/shared/ana/f", strings.NewReader(content), client.PutOptions{Replaces: file.VersionID})), client.ErrAccessDenied)
	}
	assert.ErrorIs(t, other.MkdirAll(ctx, "/shared/ana/a/b", 0o755), client.ErrAccessDenied)
	assert.ErrorIs(t, other.Remove(ctx, "/shared/ana/f"), client.ErrAccessDenied)
	assert.ErrorIs(t, other.RemoveAll(ctx, "/shared", nil), client.ErrAccessDenied)
	assert.ErrorIs(t, other.Rename(ctx, "/shared/ana/f", "/moved"), client.ErrAccessDenied)
	assert.ErrorIs(t, other.Rename(ctx, "/own", "/shared/ana/f"), client.ErrAccessDenied)
	assert.ErrorIs(t, other.Remove(ctx, "/in-sticky-root"), client.ErrNotPermitted)
	assert.ErrorIs(t, other.Rename(ctx, "/own", "/in-sticky-root"), client.ErrNotPermitted)
	assert.ErrorIs(t, owner.RemoveAll(ctx, "/shared", nil), client.ErrNotPermitted)
	assert.Equal(t, "text", readText(t, other, "/shared/ana/f"))
}

func TestConflictsAreVisibleOnlyToTheirAuthorAndRoot(t *testing.T) {
	ctx, cluster := t.Context(), startCluster(t)
	author := cluster.connect(0, ana)
	options := client.PutOptions{Replaces: putText(t, author, "/scene", "base", client.PutOptions{Mode: 0o666}).VersionID}
	putText(t, cluster.connect(1, ben), "/scene", "winner", options)
	require.ErrorIs(t, getError(author.Put(ctx, "/scene", strings.NewReader("refused"), options)), client.ErrStale)

	var refused client.VersionID
	for _, user := range []rpc.Caller{ana, superuser} {
		peer := cluster.connect(2, user)
		conflicts, err := peer.ListConflicts(ctx)
		require.NoError(t, err)
		require.Len(t, conflicts, 1)
		refused = conflicts[0].VersionID
		assert.Equal(t, "refused", readText(t, peer, "/.pumalo/versions/"+refused.String()))
	}
	for _, user := range []rpc.Caller{ben, groupMember} {
		peer := cluster.connect(0, user)
		conflicts, err := peer.ListConflicts(ctx)
		require.NoError(t, err)
		assert.Empty(t, conflicts)
		assert.ErrorIs(t, getError(peer.OpenVersion(ctx, refused)), client.ErrAccessDenied)
	}
}

func TestAdministrationNeedsAnAdministrator(t *testing.T) {
	ctx, cluster := t.Context(), startCluster(t)
	artist, rules := cluster.connect(0, ana), client.SaveRules{ScenePatterns: []string{"*.sbs"}}
	assert.ErrorIs(t, artist.SetSaveRules(ctx, rules), client.ErrNotPermitted)
	assert.ErrorIs(t, getError(artist.MeasureActivity(ctx, time.Millisecond)), client.ErrNotPermitted)
	require.NoError(t, cluster.connect(1, superuser).SetSaveRules(ctx, rules))
	actual, err := artist.GetSaveRules(ctx)
	require.NoError(t, err)
	assert.Equal(t, rules, actual)
}
