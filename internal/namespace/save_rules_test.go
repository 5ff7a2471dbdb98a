package namespace_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/namespace"
)

func TestJobOutputIsRecognizedByItsName(t *testing.T) {
	rules := new(namespace.Namespace).GetCachedSaveRules()
	for name := range strings.FieldsSeq(`task.out task.err nohup.out slurm-17.out slurm-17_3.out job.sh.o1 job.e12345 job.o17.3 job.e17-3
		job.po17 17.server.OU 17.server.ER
		stdout stderr stdout.17 job.out.17 _condor_stdout stderr.txt render.log.0001 frame.rqlog render_log.txt`) {
		assert.True(t, rules.IsJobOutput(name) || rules.Classify(name) == namespace.RuleLog, name)
	}
	for name := range strings.FieldsSeq(`scan.e57 show.e01 show.e1.mp4 show.e1.0001.exr model.o3d main.o layout blog catalog.txt stdout.c
		17 .17 1.2.3 frame.0001 scene.blend1 out.exr`) {
		assert.False(t, rules.IsJobOutput(name), name)
		assert.Equal(t, namespace.RuleDefault, rules.Classify(name), name)
	}
	for name := range strings.FieldsSeq(`result.out a.output log stdout job.o17 frame.err.1001`) {
		assert.Equal(t, namespace.RuleDefault, rules.Classify(name), name)
	}
}
