package main

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	diskSize           = 1 << 40
	defaultDiskLatency = time.Millisecond
)

// disk is a vfs.FS that loses unsynced writes at a power loss, and that can be slow or full.
type disk struct {
	*vfs.MemFS
	maxLatency      time.Duration
	isFull          bool
	hasRefusedWrite bool // of the current process
}

func newDisk() *disk { return &disk{MemFS: vfs.NewCrashableMem(), maxLatency: defaultDiskLatency} }

func (d *disk) waitForDevice() { time.Sleep(drawDuration(d.maxLatency/10, d.maxLatency)) }

// cloneAfterPowerLoss keeps none, some or all of the unsynced pages and directory entries.
func (d *disk) cloneAfterPowerLoss() *vfs.MemFS {
	return d.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: drawElement([]int{0, 0, 50, 100}), RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
}

// flipBits inverts bitCount bits in each file under directory with the given probability, and returns those files.
func (d *disk) flipBits(directory string, probability float64, bitCount int) (paths []string) {
	names, err := d.List(directory)
	requireNoError(err, "list "+directory)
	for _, name := range names {
		path := d.PathJoin(directory, name)
		info, err := d.Stat(path)
		requireNoError(err, "stat "+path)
		if info.IsDir() {
			paths = append(paths, d.flipBits(path, probability, bitCount)...)
		} else if drawBoolean(probability) && d.flipBitsInFile(path, bitCount) {
			paths = append(paths, path)
		}
	}
	return paths
}

// flipBitsInFile leaves out the zeros at the end of a preallocated file, and reports false if there is nothing else.
func (d *disk) flipBitsInFile(path string, bitCount int) bool {
	data, err := d.UnsafeGetFileDataBuffer(path)
	requireNoError(err, "read "+path)
	if data = bytes.TrimRight(data, "\x00"); len(data) == 0 {
		return false
	}
	for range bitCount {
		data[rand.N(len(data))] ^= 1 << rand.N(8)
	}
	file, err := d.MemFS.Open(path)
	requireNoError(err, "open "+path)
	requireNoError(errors.Join(file.Sync(), file.Close()), "sync "+path)
	return true
}

// findFilesWith returns the files under path that contain marker.
func (d *disk) findFilesWith(path string, marker []byte) (paths []string) {
	names, err := d.List(path)
	if err != nil {
		if data, _ := d.UnsafeGetFileDataBuffer(path); bytes.Contains(data, marker) {
			return []string{path}
		}
	}
	for _, name := range names {
		paths = append(paths, d.findFilesWith(d.PathJoin(path, name), marker)...)
	}
	return paths
}

func (d *disk) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &diskFile{File: file, disk: d}, nil
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrapFile(d.MemFS.Create(name, category))
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.wrapFile(d.MemFS.OpenReadWrite(name, category, options...))
}

func (d *disk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrapFile(d.MemFS.ReuseForWrite(oldName, newName, category))
}

func (d *disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return d.wrapFile(d.MemFS.Open(name, options...))
}

func (d *disk) OpenDir(name string) (vfs.File, error) { return d.wrapFile(d.MemFS.OpenDir(name)) }

// Lock excludes nobody, because MemFS would not release the lock of a killed process.
func (d *disk) Lock(name string) (io.Closer, error) {
	return d.Create(name, vfs.WriteCategoryUnspecified)
}

func (d *disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.isFull {
		return vfs.DiskUsage{TotalBytes: diskSize, UsedBytes: diskSize}, nil
	}
	return vfs.DiskUsage{TotalBytes: diskSize, AvailBytes: diskSize}, nil
}

type diskFile struct {
	vfs.File
	disk *disk
}

// writeUntilFull writes only a random prefix of data to a full disk.
func (f *diskFile) writeUntilFull(data []byte, write func([]byte) (int, error)) (int, error) {
	if !f.disk.isFull || len(data) == 0 {
		return write(data)
	}
	f.disk.waitForDevice() // a retry loop must let the fake clock advance
	count, _ := write(data[:rand.N(len(data))])
	f.disk.hasRefusedWrite = true
	return count, syscall.ENOSPC
}

func (f *diskFile) Write(data []byte) (int, error) { return f.writeUntilFull(data, f.File.Write) }

func (f *diskFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeUntilFull(data, func(data []byte) (int, error) { return f.File.WriteAt(data, offset) })
}

// ReadAt sometimes misses the page cache.
func (f *diskFile) ReadAt(data []byte, offset int64) (int, error) {
	if drawBoolean(0.02) {
		f.disk.waitForDevice()
	}
	return f.File.ReadAt(data, offset)
}

func (f *diskFile) Sync() error {
	f.disk.waitForDevice()
	return f.File.Sync()
}

func (f *diskFile) SyncData() error { return f.Sync() }
