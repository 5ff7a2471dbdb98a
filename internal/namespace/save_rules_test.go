package namespace_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
)

func TestJobOutputHasTheLogRule(t *testing.T) {
	rules := new(namespace.Namespace).GetCachedSaveRules()
	for name := range strings.FieldsSeq(`task.out task.err nohup.out slurm-17.out slurm-17_3.out job.sh.o1 job.e12345 job.o17.3 job.e17-3
		job.po17 17.server.OU 17.server.ER
		stdout stderr stdout.17 job.out.17 _condor_stdout stderr.txt render.log.0001 frame.rqlog render_log.txt`) {
		assert.Equal(t, namespace.RuleLog, rules.Classify(name), name)
	}
	for name := range strings.FieldsSeq(`scan.e57 show.e01 show.e1.mp4 show.e1.0001.exr model.o3d main.o layout blog catalog.txt stdout.c
		17 .17 1.2.3 frame.0001 scene.blend1 out.exr`) {
		assert.Equal(t, namespace.RuleDefault, rules.Classify(name), name)
	}
}

func TestStoredRulesOfTheLastReleaseGainTheJobPatterns(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *namespacetest.Cluster) {
		ctx, peer := t.Context(), cluster.Namespaces[0]
		putRecord(t, peer, "setting/save-rules", []byte(`{"format_version":1,"log_patterns":["*.trace","slurm-*.out"]}`))
		rules, err := peer.ReadSaveRules(ctx)
		require.NoError(t, err)
		assert.Equal(t, namespace.RuleLog, rules.Classify("task.out"))
		assert.Equal(t, namespace.RuleLog, rules.Classify("task.trace"))
		assert.Equal(t, namespace.RuleDefault, rules.Classify("task.log"))

		require.NoError(t, peer.SetSaveRules(ctx, namespace.SaveRules{LogPatterns: []string{"slurm-*.out"}}))
		rules, err = peer.ReadSaveRules(ctx)
		require.NoError(t, err)
		assert.Equal(t, []string{"slurm-*.out"}, rules.LogPatterns)
	})
}
