package shotload

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/errkind"
)

func TestHotShotLoadsOncePerReaderAndRound(t *testing.T) {
	for _, content := range []HotContent{ShotContent, DirectoryContent, TextureContent} {
		t.Run(string(content), func(t *testing.T) {
			mount := bench.Mount(t.TempDir())
			var reports [2]*bench.Report
			var machines errgroup.Group
			for index := range reports {
				config := HotShotConfig{Config: newSmallConfig(), Content: content, ReaderCount: 8, RoundCount: 2}
				config.RunName, config.MachineCount, config.MachineIndex = "test", len(reports), index
				machines.Go(func() (err error) {
					reports[index], err = RunHotShot(t.Context(), config, []bench.FileSystem{mount, mount})
					return err
				})
			}
			require.NoError(t, machines.Wait())
			require.NoError(t, reports[0].Err(), reports[0].Examples)
			require.Equal(t, 16, reports[0].GetMeasurement(PublishedLoads).Count)
			require.Equal(t, 2*singleReaderCount, reports[0].GetMeasurement(SingleReaderLoads).Count)
		})
	}
}

func TestHotShotRejectsUnknownContent(t *testing.T) {
	config := HotShotConfig{Config: newSmallConfig(), Content: "movie", ReaderCount: 1, RoundCount: 1}
	_, err := RunHotShot(t.Context(), config, []bench.FileSystem{bench.Mount(t.TempDir())})
	require.ErrorIs(t, err, errkind.Invalid)
}
