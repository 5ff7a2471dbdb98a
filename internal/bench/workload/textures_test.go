package workload

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/bench"
)

func TestTileReadsDetectOneWrongByte(t *testing.T) {
	for _, useMapping := range []bool{false, true} {
		config := getSmallConfig("texture-reads")
		config.UseMapping = useMapping
		report, err := runJob(t.Context(), "test", config, []bench.Mount{bench.Mount(t.TempDir())}, func(j *job) error {
			textures := j.newTextureSet()
			plan := j.drawTiles(textures, 0)
			reader := &thread{job: j, mount: j.GetMount(0).(bench.Mount)}
			for index := range textures.files {
				require.NoError(t, reader.writeTexture(t.Context(), &textures.files[index]))
			}
			path := reader.mount.Join(textures.files[plan[0].textureIndex].Path)
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			data[plan[0].offset+plan[0].size-1]++
			require.NoError(t, os.WriteFile(path, data, 0o600))
			return reader.readTiles(t.Context(), textures, plan)
		})
		require.NoError(t, err)
		require.Equal(t, config.ReadCount, report.Measurements[0].Count)
		require.Equal(t, 1, report.Failures[bench.Corrupt])
	}
}
