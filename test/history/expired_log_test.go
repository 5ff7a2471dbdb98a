package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

func TestLogOfAReplacedDirectoryListsNoVersionFromAnotherPathAfterExpiry(t *testing.T) {
	type versioned struct {
		VersionID string `json:"version_id"`
	}
	_, sh := testshell.StartCluster(t, testcluster.Options{Mounts: 1, Retention: 3 * time.Second})
	sh.MustRun(`cd $A; mkdir shot shot.new; touch shot.new/new; pumalo snapshot create first; touch shot/old; pumalo snapshot create second
		mv shot shot.old; mv shot.new shot; touch shot/newer; pumalo snapshot create third; touch shot/newest marker
		index=$(pumalo stat /marker --json | grep '"commit_index"' | tr -dc 0-9)
		while pumalo stat / --at @$index; do touch marker; sleep 0.2; done; pumalo gc`)
	var expected []versioned
	for _, when := range []string{"now", "third", "second", "first"} {
		expected = append(expected, testshell.DecodeOutput[versioned](sh, `pumalo stat /shot --json --at `+when))
	}
	require.Equal(t, expected, testshell.DecodeOutput[[]versioned](sh, `pumalo log /shot --json`))
}
