package namespace

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUserNameComesFromTheNameService(t *testing.T) {
	const knownUID, lateUID = 3_000_000_001, 3_000_000_002
	directory := t.TempDir()
	t.Setenv("PATH", directory)
	t.Cleanup(userNames.Clear)
	require.NoError(t, os.Symlink(directory+"/script", directory+"/getent"))
	setAccount := func(uid, name string) {
		require.NoError(t, os.WriteFile(directory+"/script", []byte("#!/bin/sh\n[ \"$*\" = 'passwd "+uid+"' ] && echo '"+name+":*:"+uid+":100::/:/bin/sh'\n"), 0o755))
	}
	setAccount("3000000001", "ana")
	require.Equal(t, "ana", NewCredentials(knownUID, 0, nil).User)
	require.Equal(t, "3000000002", NewCredentials(lateUID, 0, nil).User)

	setAccount("3000000002", "ben")
	cached, _ := userNames.Load(uint32(lateUID))
	cached.(*userName).retryUnixNano.Store(0)
	require.Eventually(t, func() bool { return NewCredentials(lateUID, 0, nil).User == "ben" }, time.Minute, 10*time.Millisecond)
}
