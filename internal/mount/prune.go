package mount

import "slices"

// The kernel keeps every inode that it has looked up until the machine lacks memory, and each takes about 1 KB in the daemon.
// So the daemon asks it to forget the oldest that are not in use. Linux ignores that before 6.18. See journal/render-node.md.

const (
	// maxUnopenedCount is small, because such a file has no pages, and each call that names it makes a LOOKUP anyway.
	maxUnopenedCount = 1 << 14
	// maxOpenedCount is twice the files of a feature film's shot, whose pages a walk must not drop.
	maxOpenedCount = 1 << 17
	pruneBatchSize = 1024
)

// pruneQueues have the node IDs of the current files, oldest first. The lock of inodeTable guards them.
type pruneQueues struct{ unopened, opened []uint64 }

// addPrunableLocked queues a new inode of a file, and returns the node IDs that the kernel should now forget, if any.
func (t *inodeTable) addPrunableLocked(added *inode) (pruned []uint64) {
	queues := &t.pruneQueues
	queues.unopened = append(queues.unopened, added.ID)
	return append(t.trimQueueLocked(&queues.unopened, maxUnopenedCount), t.trimQueueLocked(&queues.opened, maxOpenedCount)...)
}

// trimQueueLocked takes one batch from a queue that is longer than maxCount. A file that was opened since it entered that
// queue goes to the end of the queue of opened files.
func (t *inodeTable) trimQueueLocked(queue *[]uint64, maxCount int) (pruned []uint64) {
	if len(*queue) <= maxCount {
		return nil
	}
	batch := slices.Clone((*queue)[:pruneBatchSize])
	*queue = (*queue)[pruneBatchSize:]
	for _, nodeID := range batch {
		switch file := t.Get(nodeID); {
		case file == nil:
		case file.State.wasOpened.Swap(false):
			t.pruneQueues.opened = append(t.pruneQueues.opened, nodeID)
		default:
			pruned = append(pruned, nodeID)
		}
	}
	return pruned
}
