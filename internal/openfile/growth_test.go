package openfile

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// blockingKernel drops no page until unblocked is closed.
type blockingKernel struct {
	Kernel
	unblocked chan struct{}
}

func (k blockingKernel) InvalidatePages(uint64, int64) { <-k.unblocked }

func TestLargerSizeIsReportedOnlyAfterThePaddedPageIsDropped(t *testing.T) {
	for name, writerIndex := range map[string]int{"local append": 0, "remote append": 1} {
		t.Run(name, func(t *testing.T) {
			runOnTables(t, func(t *testing.T, tables []*Table) {
				ctx, table := t.Context(), tables[0]
				createNode(t, table.Namespace, "job.log", newFile)
				openFile(t, table, rootCaller, "job.log", Intent{Reads: true})
				writer := openFile(t, tables[writerIndex], rootCaller, "job.log", Intent{Writes: true, Appends: true})
				kernel := blockingKernel{table.Kernel, make(chan struct{})}
				table.Kernel = kernel
				go func() { assert.NoError(t, writer.Write(ctx, rootCaller, []byte("line"), 0, WriteAppending)) }()
				time.Sleep(2 * appendDelay)

				var reportedBytes atomic.Int64
				node := resolveNode(t, table, "job.log")
				for range 2 {
					go func() {
						_, state, err := table.Lookup(ctx, 0, node)
						assert.NoError(t, err)
						reportedBytes.Add(state.Size)
					}()
					time.Sleep(time.Second)
				}
				assert.Zero(t, reportedBytes.Load())
				close(kernel.unblocked)
				synctest.Wait()
				require.EqualValues(t, 2*len("line"), reportedBytes.Load())
			})
		})
	}
}
