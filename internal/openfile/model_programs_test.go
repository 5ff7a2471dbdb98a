package openfile

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/namespace"
)

// The programs ignore most errors, as real ones do. IsNew in their intents stands for O_CREAT.

const maxPageIndex = 4

var (
	readIntent       = Intent{Reads: true}
	updateIntent     = Intent{Reads: true, Writes: true, IsNew: true}
	truncatingIntent = Intent{Writes: true, Truncates: true, IsNew: true}
	exclusiveIntent  = Intent{Writes: true, IsNew: true, IsExclusive: true}
	appendIntent     = Intent{Writes: true, Appends: true, IsNew: true}

	errNotRun = errors.New("the process is dead, or the descriptor is not open")
)

func (th *thread) runProgram() {
	name := chooseOne(th.random, th.names...)
	if th.alwaysLocks {
		th.editUnderLock(name)
		return
	}
	chooseOne(th.random, th.programs...)(th, name)
}

// choosePrograms returns a few of the programs, so that each seed makes some interactions frequent.
func choosePrograms(random *rand.Rand) (chosen []func(*thread, string)) {
	for range 3 + random.IntN(7) {
		chosen = append(chosen, chooseOne(random,
			(*thread).readFile, (*thread).readFile, (*thread).readHeader, (*thread).followFile,
			(*thread).saveByTruncation, (*thread).saveByTruncation, (*thread).saveByRename, (*thread).saveWithBackup, (*thread).redirectOutput,
			(*thread).editInPlace, (*thread).editInPlace, (*thread).editMapping, (*thread).appendPages, (*thread).editUnderLock,
			(*thread).createExclusively, (*thread).createExclusively, (*thread).lockTruncatedFile,
			(*thread).changeEntry, (*thread).runUnderLockFile, func(th *thread, _ string) { th.runChild(nil, th.runProgram) },
		))
	}
	return append(chosen, (*thread).saveByTruncation)
}

func (th *thread) readFile(name string) {
	d := th.openFile(name, readIntent)
	th.readAllPages(d)
	th.closeFile(d)
}

func (th *thread) readAllPages(d *description) {
	for index := 0; th.readPages(d, index, 2) == nil; index += 2 { //nolint:revive // The condition reads.
	}
}

func (th *thread) readHeader(name string) {
	d := th.openFile(name, readIntent)
	_ = th.readPages(d, 0, 1)
	th.closeFile(d)
}

// followFile keeps a descriptor open for long.
func (th *thread) followFile(name string) {
	d := th.openFile(name, readIntent)
	for range 3 {
		if th.isChosen(15) {
			_ = th.setLock(d, filelock.Lock{IsFlock: true, Type: filelock.Shared, End: math.MaxInt64})
		}
		_ = th.callOnFile(&step{description: d}, "fstat", func() error { return d.refreshAttributes(false) })
		th.readAllPages(d)
	}
	th.closeFile(d)
}

func (th *thread) writePages(d *description) {
	for range 1 + th.random.IntN(3) {
		if th.writePage(d, -1); th.isChosen(10) {
			th.syncFile(d)
		}
	}
}

func (th *thread) saveByTruncation(name string) {
	intent := truncatingIntent
	intent.Reads = th.isChosen(15)
	d := th.openFile(name, intent)
	if th.isChosen(95) {
		th.writePages(d)
	}
	th.closeFile(d)
}

func (th *thread) saveByRename(name string) {
	temporaryName := fmt.Sprintf("%s.%d.tmp", name, th.id)
	d := th.openFile(temporaryName, chooseOne(th.random, truncatingIntent, exclusiveIntent))
	if th.writePages(d); th.isChosen(80) {
		th.closeFile(d)
	}
	if th.renameFile(temporaryName, th.getName(name)) != nil {
		th.unlinkFile(temporaryName)
	}
	th.closeFile(d)
}

// createExclusively extracts a file from an archive, or holds a lock file.
func (th *thread) createExclusively(name string) {
	for range 1 + th.random.IntN(3) {
		name = chooseOne(th.random, name, "exclusive")
		d := th.openFile(name, exclusiveIntent)
		if d == nil {
			continue
		}
		if th.isChosen(70) {
			th.writePages(d)
		}
		if th.isChosen(15) {
			th.runProgram()
		}
		if th.closeFile(d); name == "exclusive" {
			th.unlinkFile(name)
		}
	}
}

// lockTruncatedFile opens a lock file with O_TRUNC, and writes its process ID there.
func (th *thread) lockTruncatedFile(name string) {
	intent := truncatingIntent
	intent.Reads = true
	d := th.openFile(name, intent)
	if th.setLock(d, filelock.Lock{IsFlock: true, Type: filelock.Exclusive, End: math.MaxInt64}) == nil {
		th.writePage(d, 0)
	}
	if th.closeFile(d); th.isChosen(50) {
		th.unlinkFile(name)
	}
}

func (th *thread) saveWithBackup(name string) {
	if th.isChosen(70) {
		_ = th.renameFile(name, th.getName(name+"~"))
	} else {
		th.unlinkFile(name)
	}
	chooseOne(th.random, th.saveByTruncation, th.saveByRename)(name)
}

// redirectOutput is a shell's `command > name` or `command >> name`.
func (th *thread) redirectOutput(name string) {
	d := th.openFile(name, chooseOne(th.random, truncatingIntent, truncatingIntent, appendIntent))
	_ = th.callOnFile(&step{description: d}, "dup", func() error { th.process.addDescriptor(d); return nil })
	th.closeFile(d)
	for range 1 + th.random.IntN(2) {
		th.runChild(d, func() { th.writePages(d) })
	}
	th.closeFile(d)
}

func (th *thread) editInPlace(name string) {
	intent := chooseOne(th.random, updateIntent, updateIntent, Intent{Writes: true})
	d := th.openFile(name, intent)
	for range 1 + th.random.IntN(4) {
		switch index, choice := th.random.IntN(maxPageIndex), th.random.IntN(10); {
		case choice < 5:
			th.writePage(d, index)
		case choice == 5:
			th.truncateFile(d, index)
		case choice == 6:
			th.syncFile(d)
		case choice == 7:
			th.runChild(nil, th.runProgram)
		case intent.Reads:
			th.readAllPages(d)
		}
	}
	th.closeFile(d)
}

func (th *thread) editMapping(name string) {
	d := th.openFile(name, updateIntent)
	for range 1 + th.random.IntN(3) {
		index := th.random.IntN(maxPageIndex)
		_ = th.callOnFile(&step{description: d}, fmt.Sprint("write to mapped page ", index), func() error {
			previous, err := d.readPage(index)
			if err == nil {
				th.recordRead(th.process, d, index, previous)
				d.writeMappedPage(index, th.recordWrite(th.process, d, index, true))
			}
			return err
		})
		if th.isChosen(20) {
			th.syncFile(d)
		}
	}
	th.closeFile(d)
}

func (th *thread) appendPages(name string) {
	intent := appendIntent
	intent.Reads = th.isChosen(15)
	d := th.openFile(name, intent)
	if th.isChosen(15) {
		th.truncateFile(d, 0)
	}
	if th.writePages(d); intent.Reads {
		th.readAllPages(d)
	}
	th.closeFile(d)
}

// editUnderLock reads and writes one page under an exclusive lock.
func (th *thread) editUnderLock(name string) {
	d := th.openFile(name, updateIntent)
	isFlock := th.isChosen(40)
	if th.alwaysLocks {
		isFlock = name == "notes" // The two kinds do not exclude each other.
	}
	for range 1 + th.random.IntN(3) {
		index := th.random.IntN(maxPageIndex)
		lock := filelock.Lock{IsFlock: true, Type: filelock.Exclusive, End: math.MaxInt64}
		if !isFlock {
			lock = filelock.Lock{Type: filelock.Exclusive, Start: uint64(index * th.pageSize), End: uint64((index+1)*th.pageSize - 1)}
		}
		if th.setLock(d, lock) != nil {
			continue
		}
		_ = th.readPages(d, index, 1)
		if th.writePage(d, index); th.isChosen(80) {
			lock.Type = filelock.Unlock
			_ = th.setLock(d, lock)
		}
	}
	th.closeFile(d)
}

// runUnderLockFile runs a program, itself or as a child, while it has another file locked.
func (th *thread) runUnderLockFile(string) {
	d := th.openFile("lock", updateIntent)
	if th.setLock(d, filelock.Lock{IsFlock: true, Type: chooseOne(th.random, filelock.Exclusive, filelock.Exclusive, filelock.Shared), End: math.MaxInt64}) == nil {
		chooseOne(th.random, th.runProgram, func() { th.runChild(d, th.runProgram) })()
	}
	th.closeFile(d)
}

func (th *thread) changeEntry(name string) {
	k, otherName := th.process.kernel, chooseOne(th.random, append(slices.Clone(th.names), "other")...)
	switch th.random.IntN(7) {
	case 0:
		th.unlinkFile(name)
	case 1:
		_ = th.renameFile(name, th.getName(otherName))
	case 2, 3:
		_ = th.renameFile(name, Name{Directory: th.readOnlyDirectory, Name: name, Path: "/read-only/" + name})
	case 4:
		_ = th.callOnName(&step{kind: stepPlace, name: name, targetName: otherName}, "link to "+otherName, func() error {
			return k.changeName(th.getCaller(), th.getName(name), func(file *File) error {
				_, err := k.table.Link(k.ctx, th.getCaller(), th.getName(otherName), file)
				return err
			})
		})
	case 5:
		s := &step{kind: stepTruncateName, name: name, size: th.random.IntN(maxPageIndex)}
		_ = th.callOnName(s, fmt.Sprint("truncate to ", s.size), func() (err error) {
			s.inode, err = k.truncateName(th.getCaller(), th.getName(name), s.size)
			return err
		})
	default:
		_ = th.callOnName(&step{name: name}, "touch", func() error {
			return k.changeName(th.getCaller(), th.getName(name), func(file *File) error {
				now := k.namespace.Tree.Now()
				_, err := file.SetAttributes(k.ctx, th.getCaller(), namespace.Attributes{AccessTime: &now, ModifyTime: &now, TimesArePresent: true})
				return err
			})
		})
	}
}

// runChild runs program in a child process, and waits for it. Its execve closes every descriptor but inherited.
func (th *thread) runChild(inherited *description, program func()) {
	parent, parentThreadID := th.process, th.id
	var child *fakeProcess
	if th.call(&step{}, "fork", func() error { return nil }) != nil {
		return
	}
	child = parent.kernel.addProcess(parent, parent.credentials.UID)
	child.kernel.mu.Lock()
	for _, d := range parent.descriptors {
		child.addDescriptor(d)
	}
	child.kernel.mu.Unlock()
	th.process, th.id = child, child.id
	for _, d := range slices.Clone(child.descriptors) {
		if d != inherited {
			th.closeFile(d)
		}
	}
	program()
	th.yield(struct{}{})
	th.exitProcess(child)
	th.process, th.id = parent, parentThreadID
}

// The system calls.

func (th *thread) getName(name string) Name {
	return Name{Directory: th.directory, Name: name, Path: "/work/" + name}
}

func (th *thread) getCaller() Caller {
	return Caller{ThreadID: th.id, ProcessID: th.process.id, Credentials: th.process.credentials}
}

// call lets other threads run, and then makes one system call.
func (th *thread) call(s *step, text string, run func() error) error {
	if th.yield(struct{}{}); th.process.isKilled || (s.description != nil && s.description.isOrphaned) {
		return errNotRun
	}
	s.kernel, s.process = th.process.kernel, th.process
	return th.runStep(s, text, run)
}

func (th *thread) callOnName(s *step, text string, run func() error) error {
	return th.call(s, s.name+": "+text, run)
}

func (th *thread) callOnFile(s *step, text string, run func() error) error {
	if !slices.Contains(th.process.descriptors, s.description) {
		return errNotRun
	}
	return th.call(s, text, run)
}

func (th *thread) openFile(name string, intent Intent) *description {
	s := &step{kind: stepOpen, name: name}
	flags := strings.NewReplacer(":true", "", "{", "", "}", "").Replace(fmt.Sprintf("%+v", intent))
	flags = strings.Join(slices.DeleteFunc(strings.Fields(flags), func(flag string) bool { return strings.HasSuffix(flag, ":false") }), "|")
	_ = th.callOnName(s, "open "+flags, func() (err error) {
		if s.description, err = th.process.kernel.openFile(th.getCaller(), th.getName(name), intent); err == nil {
			th.recordOpen(th.process, s.description, name)
		}
		return err
	})
	// Some files stay open while other programs run to their end.
	for range chooseOne(th.random, 0, 0, 0, 10, 30) {
		th.yield(struct{}{})
	}
	return s.description
}

// readPages fails with errkind.NotFound at the end of the file.
func (th *thread) readPages(d *description, firstIndex, count int) error {
	return th.callOnFile(&step{description: d}, "read", func() error {
		for index := firstIndex; index < firstIndex+count; index++ {
			write, err := d.readPage(index)
			if errkind.Of(err) == errkind.NotFound {
				th.recordEndOfFile(d, index)
			}
			if err != nil {
				return err
			}
			th.recordRead(th.process, d, index, write)
		}
		return nil
	})
}

// writePage writes at the descriptor's offset if index is negative.
func (th *thread) writePage(d *description, index int) {
	_ = th.callOnFile(&step{kind: stepChange, description: d}, "write", func() error {
		if index >= 0 {
			d.offset = index
		}
		d.kernel.writeBack(d.inode, d.getWriteIndex())
		write := th.recordWrite(th.process, d, d.getWriteIndex(), false)
		err := d.writePage(th.getCaller(), write)
		th.writes[write].hasFailed = err != nil
		return err
	})
}

func (th *thread) truncateFile(d *description, size int) {
	_ = th.callOnFile(&step{kind: stepChange, description: d}, fmt.Sprint("ftruncate to ", size), func() error {
		err := d.truncateFile(th.getCaller(), size)
		if err == nil {
			th.recordTruncation(th.process, th.descriptions[d], size, true)
		}
		return err
	})
}

func (th *thread) syncFile(d *description) {
	_ = th.callOnFile(&step{kind: stepSync, description: d}, "fsync", func() error {
		return th.runWithStorageFault(func() error { return d.syncFile(th.getCaller()) })
	})
}

func (th *thread) setLock(d *description, lock filelock.Lock) error {
	text := fmt.Sprint([]string{"unlock", "lock shared", "lock exclusive"}[lock.Type], " page ", lock.Start/uint64(th.pageSize))
	if lock.IsFlock {
		text = strings.TrimSuffix(text, "page 0") + "with flock"
	}
	return th.callOnFile(&step{kind: stepLock, description: d, lock: lock}, text, func() error { return d.setLock(th.getCaller(), lock) })
}

func (th *thread) closeFile(d *description) {
	if slices.Contains(th.process.descriptors, d) {
		if th.yield(struct{}{}); !th.process.isKilled {
			_ = th.closeDescriptor(th.process, th.id, d)
		}
	}
}

func (m *model) closeDescriptor(closer *fakeProcess, threadID uint32, d *description) error {
	return m.runStep(&step{kind: stepClose, kernel: d.kernel, process: closer, description: d}, "close", func() error {
		return m.runWithStorageFault(func() error {
			return d.closeDescriptor(Caller{ThreadID: threadID, ProcessID: closer.id, Credentials: closer.credentials})
		})
	})
}

func (m *model) releaseDescription(d *description) {
	_ = m.runStep(&step{kind: stepRelease, kernel: d.kernel, description: d}, "release", d.releaseDescription)
}

func (th *thread) renameFile(name string, target Name) error {
	return th.callOnName(&step{kind: stepPlace, name: name, targetName: target.Name}, "rename to "+target.Path, func() error {
		return th.process.kernel.renameFile(th.getCaller(), th.getName(name), target)
	})
}

func (th *thread) unlinkFile(name string) {
	k := th.process.kernel
	_ = th.callOnName(&step{kind: stepUnlink, name: name}, "unlink", func() error {
		return k.changeName(th.getCaller(), th.getName(name), func(file *File) error {
			return k.table.Unlink(k.ctx, th.getCaller(), th.getName(name), file.GetIdentity())
		})
	})
}
