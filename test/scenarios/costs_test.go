package scenarios

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// costsPath has the name, the seconds and the CPU seconds of each scenario that takes at least minRecordedSeconds.
	costsPath          = "costs.txt"
	minRecordedSeconds = 10

	// A scenario counts as weightPerCore nodes for each core that it uses on average. It counts as at least minWeight,
	// because the start of its cluster takes several cores.
	weightPerCore, minWeight = 4, 3
)

// defaultCost is that of a short scenario, which is mostly the start of its cluster.
var defaultCost = cost{seconds: 4, cpuSeconds: 6}

type cost struct{ seconds, cpuSeconds float64 }

// getWeight returns the argument of testenv.Admit.
func (c cost) getWeight() int {
	return max(int(math.Ceil(weightPerCore*c.cpuSeconds/c.seconds)), minWeight)
}

// costTable is safe for concurrent use.
type costTable struct {
	mutex       sync.Mutex
	costsByName map[string]cost
}

func loadCosts(t *testing.T) *costTable {
	text, err := os.ReadFile(costsPath)
	require.NoError(t, err)
	table := &costTable{costsByName: map[string]cost{}}
	for line := range strings.Lines(string(text)) {
		name, recorded := "", cost{}
		_, err := fmt.Sscan(line, &name, &recorded.seconds, &recorded.cpuSeconds)
		require.NoError(t, err, "line %q of %s", line, costsPath)
		table.set(name, recorded)
	}
	return table
}

func (c *costTable) get(name string) cost {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cmp.Or(c.costsByName[name], defaultCost)
}

func (c *costTable) set(name string, measured cost) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.costsByName[name] = measured; measured.seconds < minRecordedSeconds {
		delete(c.costsByName, name)
	}
}

func (c *costTable) save(t *testing.T) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(c.costsByName)) {
		text = fmt.Appendf(text, "%s %.0f %.0f\n", name, c.costsByName[name].seconds, c.costsByName[name].cpuSeconds)
	}
	require.NoError(t, os.WriteFile(costsPath, text, 0o644))
}
