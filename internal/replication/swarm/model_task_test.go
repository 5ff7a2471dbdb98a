package swarm_test

import (
	"math"
	"time"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/replication/swarm"
)

const (
	blockSize   = blockslice.MaxBlockSize
	threadCount = 4
	rootCharge  = 8 << 10
	tileCount   = 8
)

type phase int

const (
	directoryPhase phase = iota
	layerPhase
	texturePhase
	cachePhase
	phaseCount
)

type file struct {
	phase        phase
	root, header *block
	blocks       []*block
}

func (m *model) newBlock(request blockslice.Request, size int, holders []*modelPeer) *block {
	if holders == nil {
		holders = m.buckets[m.random.IntN(len(m.buckets))]
	}
	b := &block{request, size, holders}
	m.byKey[swarm.GetKey(request)] = b
	return b
}

func (m *model) newSlice(whole *block, offset, length int) *block {
	request := whole.request
	request.Leaves = blockslice.GetLeaves(offset, length)
	return m.newBlock(request, length, whole.holders)
}

// newShot returns a production shot in the order of its reads.
func (m *model) newShot() (files []*file) {
	addFile := func(filePhase phase, size int) {
		f := &file{phase: filePhase, root: m.newBlock(newRequest(m.random, 0), 512, nil)}
		if size <= 16<<10 {
			f.root.size, size = size, 0
		}
		for ; size > 0; size -= blockSize {
			f.blocks = append(f.blocks, m.newBlock(newRequest(m.random, min(size, blockSize)), min(size, blockSize), nil))
		}
		if filePhase == texturePhase {
			f.header = m.newSlice(f.blocks[0], 0, 8<<10)
		}
		files = append(files, f)
	}
	for range 100 {
		addFile(directoryPhase, 1<<10)
	}
	for range 1000 {
		addFile(layerPhase, 4<<10+m.random.IntN(28<<10))
	}
	for filePhase := texturePhase; filePhase <= cachePhase; filePhase++ {
		maxBlockCount := map[phase]float64{texturePhase: 32, cachePhase: 256}[filePhase]
		for remaining := m.shotMiB << 19; remaining > 0; {
			size := min(int(maxBlockCount*math.Pow(16, -m.random.Float64()))*blockSize, remaining)
			addFile(filePhase, size)
			remaining -= size
		}
	}
	return files
}

type taskFile struct {
	*file
	predicted         []*block
	proposedCount     int
	isCharged, isOpen bool
}

// task reads a shot on threadCount threads. It predicts within the allowance of package readahead, and never errs.
type task struct {
	peer     *modelPeer
	files    []*taskFile
	isSparse bool
	onEnd    func()

	openedCount, rootCount, dataIndex, runningCount int
	readBytes, hitBytes, aheadBytes                 int
	startTime                                       time.Duration
	endTimes                                        [phaseCount]time.Duration
}

func (p *modelPeer) startTask(files []*file, isSparse bool, onEnd func()) *task {
	k := &task{peer: p, isSparse: isSparse, onEnd: onEnd, runningCount: threadCount, startTime: p.clock.now}
	for _, f := range files {
		switch {
		case isSparse && f.phase == texturePhase:
			k.files = append(k.files, &taskFile{file: f, predicted: []*block{f.header}})
		case !isSparse || f.phase != cachePhase || p.model.random.IntN(4) == 0:
			k.files = append(k.files, &taskFile{file: f, predicted: f.blocks})
		}
	}
	var resolvePath func()
	resolvePath = func() {
		if k.openedCount++; k.openedCount <= 3 {
			p.loadBlock(k.files[k.openedCount-1].root, swarm.Need{Urgency: swarm.Awaited}, resolvePath)
			return
		}
		k.openedCount, k.rootCount, k.dataIndex = 3, 3, 3
		k.predict()
		for range threadCount {
			k.openNextFile()
		}
	}
	resolvePath()
	return k
}

func (k *task) getRoom(eighths int) int {
	startLimit := 24 << 20
	if !k.isSparse && k.endTimes[texturePhase] > 0 {
		startLimit = 80 << 20
	}
	return min(max(k.readBytes/3, min(4<<20+3*k.hitBytes, startLimit)), k.peer.model.windowMiB<<20)/8*eighths - k.aheadBytes
}

// predict proposes roots in batches, and the data of the files whose roots have arrived.
func (k *task) predict() {
	// A file is known once its directory is.
	for k.rootCount < len(k.files) && k.getRoom(7) >= 32*rootCharge {
		if k.rootCount >= 100 && !k.peer.hasBlock(k.files[min((k.rootCount-100)/14, 99)].root) {
			break
		}
		f := k.files[k.rootCount]
		if k.rootCount++; !f.isOpen && !k.peer.hasBlock(f.root) {
			f.isCharged, k.aheadBytes = true, k.aheadBytes+rootCharge
			k.peer.loadBlock(f.root, swarm.Need{Urgency: swarm.Due}, k.predict)
		}
	}
	for ; k.dataIndex < k.rootCount; k.dataIndex++ {
		f := k.files[k.dataIndex]
		if f.isOpen {
			continue
		}
		// A sparse task shows that it reads caches only by reading one.
		if k.isSparse && f.phase == cachePhase && !*predictsCaches && k.files[k.openedCount-1].phase != cachePhase || !k.peer.hasBlock(f.root) {
			return
		}
		if k.proposeBlocks(f, len(f.predicted), k.aheadBytes, 7); f.proposedCount < len(f.predicted) {
			return
		}
	}
}

func (k *task) proposeBlocks(f *taskFile, endIndex, bytesAhead, eighths int) {
	for ; f.proposedCount < min(endIndex, len(f.predicted)) && k.getRoom(eighths) >= f.predicted[f.proposedCount].size; f.proposedCount++ {
		b := f.predicted[f.proposedCount]
		k.peer.loadBlock(b, swarm.PredictNeed(int64(bytesAhead)), nil)
		k.aheadBytes, bytesAhead = k.aheadBytes+b.size, bytesAhead+b.size
	}
}

func (k *task) readBlock(b *block, done func()) {
	cost := time.Duration(b.size) * *readCost >> 30
	if b.request.BlockSize == 0 {
		cost += *fileCost
	}
	k.peer.loadBlock(b, swarm.Need{Urgency: swarm.Awaited}, func() { k.peer.clock.runAt(k.peer.compute(cost), done) })
}

func (k *task) openNextFile() {
	if k.openedCount == len(k.files) {
		if k.runningCount--; k.runningCount == 0 {
			k.onEnd()
		}
		return
	}
	f := k.files[k.openedCount]
	k.openedCount++
	k.readBlock(f.root, func() {
		if f.isOpen, k.readBytes = true, k.readBytes+f.root.size; f.isCharged {
			k.aheadBytes, k.hitBytes = k.aheadBytes-rootCharge, k.hitBytes+64<<10
		}
		k.readFile(f, 0)
	})
}

func (k *task) readFile(f *taskFile, index int) {
	k.predict()
	m := k.peer.model
	switch {
	case index < len(f.predicted):
		const nearBlockCount = 32
		b := f.predicted[index]
		if k.readBytes += b.size; index < f.proposedCount {
			k.aheadBytes, k.hitBytes = k.aheadBytes-b.size, k.hitBytes+b.size
		} else {
			f.proposedCount = index + 1
		}
		k.proposeBlocks(f, 3*index+4, (f.proposedCount-index)*blockSize, 8)
		for near := index + 1; index%8 == 0 && near < min(f.proposedCount, index+nearBlockCount); near++ {
			k.peer.loadBlock(f.predicted[near], swarm.PredictNeed(int64(near-index)*blockSize), nil)
		}
		k.readBlock(b, func() { k.readFile(f, index+1) })
	case k.isSparse && f.phase == texturePhase && index <= tileCount:
		tile := m.newSlice(f.blocks[m.random.IntN(len(f.blocks))], m.random.IntN(56)<<12, (2+m.random.IntN(7))<<12)
		k.readBytes += tile.size
		k.readBlock(tile, func() { k.readFile(f, index+1) })
	default:
		k.endTimes[f.phase] = m.now - k.startTime
		k.openNextFile()
	}
}
