// Package reload tests that programs outlive the reload and the death of their peer.
package reload

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	textureSize      = 6 << 20
	listedEntryCount = 1500
	headerSize       = 16
)

// newContent returns bytes that name their own sequence number and length.
func newContent(sequence uint64, length int) []byte {
	content := make([]byte, length)
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], sequence)
	_, _ = rand.NewChaCha8(seed).Read(content)
	binary.LittleEndian.PutUint64(content, sequence)
	binary.LittleEndian.PutUint64(content[8:], uint64(length))
	return content
}

// checkContent fails unless content is a whole result of newContent, with a sequence number of at least minSequence.
func checkContent(content []byte, minSequence uint64) error {
	if len(content) < headerSize {
		return fmt.Errorf("the content has only %d bytes", len(content))
	}
	sequence, length := binary.LittleEndian.Uint64(content), binary.LittleEndian.Uint64(content[8:])
	if length != uint64(len(content)) || !bytes.Equal(content, newContent(sequence, len(content))) {
		return fmt.Errorf("the %d bytes are not version %d, which has %d", len(content), sequence, length)
	} else if sequence < minSequence {
		return fmt.Errorf("the content is version %d, expected at least %d", sequence, minSequence)
	}
	return nil
}

// checkAppends fails unless log has each acknowledged number once, and no number out of order. mayBeLost may be missing.
func checkAppends(log string, lastNumber int, mayBeLost func(number int) bool) error {
	expected := 1
	checkGap := func(next int) error {
		for ; expected < next; expected++ {
			if !mayBeLost(expected) {
				return fmt.Errorf("line %d is missing", expected)
			}
		}
		return nil
	}
	for line := range strings.Lines(log) {
		var number int
		if _, err := fmt.Sscanf(line, "line %d\n", &number); err != nil || number < expected {
			return fmt.Errorf("%q follows line %d", line, expected-1)
		}
		if err := checkGap(number); err != nil {
			return err
		}
		expected++
	}
	return checkGap(lastNumber + 1)
}

// workload runs programs on the mount of a peer that is reloaded and killed. other is the same directory on a healthy peer.
type workload struct {
	own, other, pinned string
	texture            []byte
	// killPhase is odd from just before a kill until the peer is ready again.
	killPhase atomic.Int64
	// sceneSequence is the last acknowledged version of the scene, which other saves.
	sceneSequence atomic.Uint64

	isLocked                          atomic.Bool
	incrementCount, unknownIncrements atomic.Uint64

	workers    sync.WaitGroup
	mu         sync.Mutex
	violations []string
	stepCounts map[string]int
}

func (w *workload) createFiles() error {
	w.texture, w.stepCounts = newContent(1, textureSize), map[string]int{}
	errs := []error{os.MkdirAll(w.other+"/shot/listed", 0o755), os.WriteFile(w.other+"/shot/texture", w.texture, 0o644),
		os.WriteFile(w.other+"/shot/mapped", w.texture, 0o644), os.WriteFile(w.other+"/scene", newContent(0, headerSize), 0o644),
		os.WriteFile(w.other+"/counter", make([]byte, 8), 0o644)}
	var creates sync.WaitGroup
	createErrs := make([]error, listedEntryCount)
	for index := range createErrs {
		creates.Go(func() {
			createErrs[index] = os.WriteFile(fmt.Sprintf("%s/shot/listed/entry-%d", w.other, index), nil, 0o644)
		})
	}
	creates.Wait()
	return errors.Join(append(errs, createErrs...)...)
}

func (w *workload) recordResult(name string, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stepCounts[name]++; err != nil {
		w.violations = append(w.violations, fmt.Sprintf("%s %s: %v", time.Now().Format(time.StampMilli), name, err))
	}
}

// startWorker repeats step until ctx ends or it fails.
func (w *workload) startWorker(ctx context.Context, name string, step func() error) {
	w.workers.Go(func() {
		for err := error(nil); err == nil && ctx.Err() == nil; time.Sleep(rand.N(2 * time.Millisecond)) {
			err = step()
			w.recordResult(name, err)
		}
	})
}

// excuseKill returns nil for EIO if the peer was killed since startPhase.
func (w *workload) excuseKill(startPhase int64, err error) error {
	if errors.Is(err, syscall.EIO) && w.wasKilledSince(startPhase) {
		return nil
	}
	return err
}

func (w *workload) wasKilledSince(startPhase int64) bool {
	return startPhase%2 == 1 || w.killPhase.Load() != startPhase
}

// start returns a function that closes what the workers keep open.
func (w *workload) start(ctx context.Context) (release func(), err error) {
	var files []*os.File
	open := func(path string, flags int) *os.File {
		file, openErr := os.OpenFile(path, flags, 0o644)
		files, err = append(files, file), errors.Join(err, openErr)
		return file
	}
	texture, pinnedTexture, mapped := open(w.own+"/shot/texture", os.O_RDONLY), open(w.pinned+"/shot/texture", os.O_RDONLY), open(w.own+"/shot/mapped", os.O_RDONLY)
	oldScene, directory := open(w.own+"/scene", os.O_RDONLY), open(w.own+"/shot", os.O_RDONLY)
	// A lock that this process held at the open would guard the log, and its end would report the appends that a kill has lost.
	log := open(w.own+"/render.log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	mapping, mapErr := unix.Mmap(int(mapped.Fd()), 0, textureSize, unix.PROT_READ, unix.MAP_SHARED)
	if err = errors.Join(err, mapErr); err != nil {
		return nil, err
	}
	for name, step := range map[string]func() error{
		"descriptor":        func() error { return readRange(texture, w.texture) },
		"second descriptor": func() error { return readRange(texture, w.texture) },
		"pinned descriptor": func() error { return readRange(pinnedTexture, w.texture) },
		"old version":       func() error { return readRange(oldScene, newContent(0, headerSize)) },
		"mapping":           func() error { return w.readMapping(mapped, mapping) },
		"working directory": func() error { return w.readBelow(directory) },
		"listing":           func() error { return checkListing(w.own + "/shot/listed") },
		"pinned listing":    func() error { return checkListing(w.pinned + "/shot/listed") },
		"listed changes":    w.changeListedDirectory,
		"scene save":        w.saveScene,
		"scene load":        w.loadScene,
		"overwrite":         w.newWriter(func(uint64) string { return "result" }),
		"new file":          w.newWriter(func(sequence uint64) string { return fmt.Sprint("frame-", sequence) }),
		"directory changes": w.newDirectoryChanger(),
		"flock":             func() error { return w.incrementCounter(w.own, true) },
		"record lock":       func() error { return w.holdRecordLock() },
		"other's flock":     func() error { return w.incrementCounter(w.other, false) },
	} {
		w.startWorker(ctx, name, step)
	}
	w.workers.Go(func() { w.recordResult("log", w.writeLog(ctx, log)) })
	return func() {
		_ = unix.Munmap(mapping)
		for _, file := range files {
			file.Close()
		}
	}, nil
}

// finish waits for the workers, and returns what they have found.
func (w *workload) finish() []string {
	w.workers.Wait()
	content, err := os.ReadFile(w.other + "/counter")
	if minimum := w.incrementCount.Load(); err == nil {
		if count := binary.LittleEndian.Uint64(content); count < minimum || count > minimum+w.unknownIncrements.Load() {
			err = fmt.Errorf("it is %d after %d increments and %d with an unknown outcome", count, minimum, w.unknownIncrements.Load())
		}
	}
	w.recordResult("counter", err)
	return w.violations
}

// readRange calls pread once, because a short read is a failure.
func readRange(file *os.File, expected []byte) error {
	offset := rand.N(len(expected))
	buffer := make([]byte, min(1+rand.N(1<<20), len(expected)-offset))
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	length, err := unix.Pread(int(file.Fd()), buffer, int64(offset))
	if err == nil && !bytes.Equal(buffer[:length], expected[offset:offset+len(buffer)]) {
		err = fmt.Errorf("a read of %d bytes at %d has returned %d wrong ones", len(buffer), offset, length)
	}
	return err
}

// readMapping lets the kernel read the mapping, because a goroutine that waits for a page would block the collector.
func (w *workload) readMapping(file *os.File, mapping []byte) error {
	_, _ = unix.Madvise(mapping, unix.MADV_DONTNEED), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	offset, copied := rand.N(textureSize-8192), make([]byte, 8192)
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	defer writer.Close()
	if _, err = writer.Write(mapping[offset : offset+len(copied)]); err == nil { // EFAULT stands for SIGBUS.
		_, err = reader.Read(copied)
	}
	if err == nil && !bytes.Equal(copied, w.texture[offset:offset+len(copied)]) {
		err = fmt.Errorf("the mapping has wrong bytes at %d", offset)
	}
	return err
}

func (w *workload) readBelow(directory *os.File) error {
	link := fmt.Sprint("/proc/self/fd/", directory.Fd())
	if path, err := os.Readlink(link); err != nil || path != w.own+"/shot" {
		return errors.Join(err, fmt.Errorf("the directory's path is %q", path))
	}
	_, err := os.ReadFile(fmt.Sprintf("%s/listed/entry-%d", link, rand.N(listedEntryCount)))
	return err
}

func checkListing(path string) error {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	counts, buffer := map[string]int{}, make([]byte, 2048)
	for length := 1; length > 0; time.Sleep(time.Millisecond) {
		if length, err = unix.ReadDirent(descriptor, buffer); err != nil {
			return err
		}
		_, _, names := unix.ParseDirent(buffer[:length], -1, nil)
		for _, name := range names {
			counts[name]++
		}
	}
	for index := range listedEntryCount {
		if name := fmt.Sprint("entry-", index); counts[name] != 1 {
			return fmt.Errorf("%s was listed %d times", name, counts[name])
		}
	}
	return nil
}

// changeListedDirectory moves every offset of the directory.
func (w *workload) changeListedDirectory() error {
	time.Sleep(20 * time.Millisecond)
	path := w.other + "/shot/listed/a"
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.WriteFile(path, nil, 0o644)
}

func (w *workload) saveScene() error {
	time.Sleep(20 * time.Millisecond)
	sequence := w.sceneSequence.Load() + 1
	err := os.WriteFile(w.other+"/scene", newContent(sequence, headerSize+rand.N(200<<10)), 0o644)
	if err == nil {
		w.sceneSequence.Store(sequence)
	}
	return err
}

func (w *workload) loadScene() error {
	minSequence := w.sceneSequence.Load()
	content, err := os.ReadFile(w.own + "/scene")
	if err != nil {
		return err
	}
	return checkContent(content, minSequence)
}

// newWriter returns a step that saves a file slowly, and ignores the errors of its writes as many programs do.
func (w *workload) newWriter(getName func(sequence uint64) string) func() error {
	var sequence uint64
	return func() error {
		sequence++
		name, content, startPhase := getName(sequence), newContent(sequence, headerSize+rand.N(600<<10)), w.killPhase.Load()
		file, err := os.OpenFile(filepath.Join(w.own, name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
		if err == nil {
			for remaining := content; len(remaining) > 0; time.Sleep(rand.N(20 * time.Millisecond)) {
				length := min(len(remaining), 1+rand.N(1<<rand.N(19)))
				_, _ = file.Write(remaining[:length])
				remaining = remaining[length:]
			}
			err = file.Close()
		}
		saved, readErr := os.ReadFile(filepath.Join(w.other, name))
		switch {
		case err == nil:
			return errors.Join(readErr, checkContent(saved, sequence))
		case readErr == nil:
			return errors.Join(w.excuseKill(startPhase, err), checkContent(saved, 0))
		}
		return w.excuseKill(startPhase, err)
	}
}

// newDirectoryChanger returns a step whose calls would fail with EEXIST or ENOENT if they were applied twice.
func (w *workload) newDirectoryChanger() func() error {
	var sequence int
	return func() error {
		sequence++
		path, startPhase := fmt.Sprint(w.own, "/directory-", sequence), w.killPhase.Load()
		err := unix.Mkdir(path, 0o755)
		if err == nil {
			err = unix.Rename(path, path+"-moved")
		}
		if err == nil {
			err = unix.Rmdir(path + "-moved")
		}
		return w.excuseKill(startPhase, err)
	}
}

func repeatOnInterrupt(call func() error) error {
	for {
		if err := call(); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}

func (w *workload) incrementCounter(directory string, mayBeKilled bool) error {
	startPhase := w.killPhase.Load()
	file, err := os.OpenFile(directory+"/counter", os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := repeatOnInterrupt(func() error { return unix.Flock(int(file.Fd()), unix.LOCK_EX) }); err != nil {
		return os.NewSyscallError("flock", err)
	}
	if w.isLocked.Swap(true) {
		return errors.New("the lock has two holders")
	}
	value := make([]byte, 8)
	_, readErr := file.ReadAt(value, 0)
	time.Sleep(rand.N(20 * time.Millisecond))
	_, err = file.WriteAt(binary.LittleEndian.AppendUint64(nil, binary.LittleEndian.Uint64(value)+1), 0)
	time.Sleep(rand.N(20 * time.Millisecond))
	w.isLocked.Store(false)
	if err = errors.Join(err, unix.Flock(int(file.Fd()), unix.LOCK_UN)); err == nil {
		w.incrementCount.Add(1)
	} else if w.unknownIncrements.Add(1); mayBeKilled {
		err = w.excuseKill(startPhase, err)
	}
	return errors.Join(readErr, err)
}

// holdRecordLock writes nothing, so no call may fail.
func (w *workload) holdRecordLock() error {
	own, ownErr := os.OpenFile(w.own+"/shot/listed/entry-0", os.O_RDWR, 0)
	other, otherErr := os.OpenFile(w.other+"/shot/listed/entry-0", os.O_RDWR, 0)
	defer own.Close()
	defer other.Close()
	if err := errors.Join(ownErr, otherErr); err != nil {
		return err
	}
	setLock := func(file *os.File, command int, lockType int16) error {
		return repeatOnInterrupt(func() error { return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: lockType, Len: 10}) })
	}
	if err := setLock(own, unix.F_OFD_SETLKW, unix.F_WRLCK); err != nil {
		return err
	}
	if err := setLock(other, unix.F_OFD_SETLK, unix.F_WRLCK); !errors.Is(err, syscall.EAGAIN) {
		return errors.Join(errors.New("another peer was not refused a held lock"), err)
	}
	return errors.Join(setLock(own, unix.F_OFD_SETLK, unix.F_UNLCK), setLock(other, unix.F_OFD_SETLKW, unix.F_WRLCK), setLock(other, unix.F_OFD_SETLK, unix.F_UNLCK))
}

// writeLog keeps one descriptor, on which no write may fail. A kill may cost the lines since the last sync, if the next one fails.
func (w *workload) writeLog(ctx context.Context, file *os.File) error {
	const linesPerSync = 20
	var mayBeLost []bool // for each sync
	for ctx.Err() == nil {
		startPhase := w.killPhase.Load()
		for index := range linesPerSync {
			if _, err := fmt.Fprintf(file, "line %d\n", len(mayBeLost)*linesPerSync+index+1); err != nil {
				return err
			}
			time.Sleep(time.Millisecond)
		}
		err := file.Sync()
		if err != nil && (!errors.Is(err, unix.EIO) || !w.wasKilledSince(startPhase)) {
			return err
		}
		mayBeLost = append(mayBeLost, err != nil)
	}
	log, err := os.ReadFile(w.other + "/render.log")
	return errors.Join(err, checkAppends(string(log), len(mayBeLost)*linesPerSync, func(number int) bool { return mayBeLost[(number-1)/linesPerSync] }))
}
