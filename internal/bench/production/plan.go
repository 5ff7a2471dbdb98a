package production

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/coordinator"
)

const (
	shotsDirectoryName = "shots"
	writeSize          = 1 << 20
	// Writing a shot and removing the run's files may each take bulkTimeoutFactor times Traffic.Timeout.
	bulkTimeoutFactor = 5
)

// shotDescription determines a shot's files.
type shotDescription struct {
	Index       int    `json:"index"`
	Size        int64  `json:"size"`
	Seed        uint64 `json:"seed"`
	WriterIndex int    `json:"writer_index"`
	// Name is random, which makes the content new even if a run name is used again.
	Name      string `json:"name"`
	IsFeature bool   `json:"is_feature,omitempty"`
}

func (d shotDescription) buildShot(runDirectory string) *shot {
	shape := &productionShape
	if d.IsFeature {
		shape = &featureShape
	}
	return newShot(runDirectory+"/"+shotsDirectoryName+"/"+d.Name, shape, d.Size, mathrand.New(mathrand.NewPCG(d.Seed, uint64(d.Index))))
}

// manifest lists the shots in the run's directory. Runs have loaded the first UsedCount.
type manifest struct {
	Shots     []shotDescription `json:"shots"`
	UsedCount int               `json:"used_count"`
}

// plan is what mount 0 decides for all.
type plan struct {
	// Failure, if set, ends the run.
	Failure string
	Shots   []shotDescription
	// WritesShots is set unless an earlier run has prepared Shots.
	WritesShots bool
	// OutputDirectory is new, and holds the saves and the frames that belong to no shot.
	OutputDirectory string
	// OwnsDirectory is set if the run's directory holds nothing of an earlier run.
	OwnsDirectory bool
	// RequiresAtomicSaves is the result of Config.PromisesAtomicSaves.
	RequiresAtomicSaves bool
	Manifest            manifest
}

func (w *workstation) getShotsDirectory() string {
	return w.config.GetDirectory() + "/" + shotsDirectoryName
}
func (w *workstation) getManifestPath() string { return w.config.GetDirectory() + "/shots.json" }

func newRandomName() string { return strings.ToLower(rand.Text()[:8]) }

// agreeOnPlan sets plan and shots on every mount, and writes the shots unless they were prepared.
func (w *workstation) agreeOnPlan(ctx context.Context) (err error) {
	w.plan, err = coordinator.Broadcast(ctx, w.group, true, func(map[int]bool) plan {
		var p plan
		memberIndexes := w.group.MemberIndexes
		if err := w.callWithTimeout(ctx, func(context.Context) error { return w.makePlan(&p, memberIndexes) }); err != nil {
			return plan{Failure: fmt.Sprintf("set up %s: %v", w.mount.Join(w.config.GetDirectory()), err)}
		}
		return p
	})
	if err := cmp.Or(err, convertFailure(w.plan.Failure)); err != nil {
		return err
	}
	for _, d := range w.plan.Shots {
		w.shots = append(w.shots, d.buildShot(w.config.GetDirectory()))
	}
	if !w.loadsShots() {
		return nil
	}
	failure, err := coordinator.Broadcast(ctx, w.group, w.writeOwnShots(ctx), func(failures map[int]string) string {
		for _, d := range w.plan.Shots {
			if _, isPresent := failures[d.WriterIndex]; w.plan.WritesShots && !isPresent {
				return fmt.Sprintf("mount %d was lost while it wrote shot %d", d.WriterIndex, d.Index)
			}
		}
		if failure := cmp.Or(slices.Collect(maps.Values(failures))...); failure != "" {
			return failure
		}
		if err := w.callWithTimeout(ctx, w.writeManifest); err != nil {
			return fmt.Sprintf("write %s: %v", w.getManifestPath(), err)
		}
		return ""
	})
	return cmp.Or(err, convertFailure(failure))
}

func convertFailure(failure string) error {
	if failure == "" {
		return nil
	}
	return errors.New(failure)
}

// makePlan fills in p, and creates the directories that several mounts share.
func (w *workstation) makePlan(p *plan, memberIndexes []int) error {
	if _, err := w.mount.GetSize("."); err != nil {
		return err
	}
	_, err := w.mount.GetSize(w.config.GetDirectory())
	p.OwnsDirectory, p.OutputDirectory = errors.Is(err, fs.ErrNotExist), w.config.GetDirectory()+"/"+newRandomName()
	p.RequiresAtomicSaves = w.config.PromisesAtomicSaves != nil && w.config.PromisesAtomicSaves(w.mount)
	var directories []string
	if w.loadsShots() {
		if err := w.chooseShots(p, memberIndexes); err != nil {
			return err
		}
		directories = append(directories, w.getShotsDirectory())
	} else if w.Workload == Frames {
		directories = append(directories, p.getFramesDirectory())
	}
	for _, index := range memberIndexes {
		if w.isSaver(index) && !w.OnlyPrepares {
			directories = append(directories, p.getGroupDirectory(index))
		}
	}
	for _, directory := range slices.Compact(directories) {
		if err := w.mount.MakeDirectories(directory); err != nil {
			return err
		}
	}
	return nil
}

// chooseShots takes prepared shots, or describes new ones. Their writers are spread over the mounts from the last.
func (w *workstation) chooseShots(p *plan, memberIndexes []int) error {
	m := &p.Manifest
	content, err := os.ReadFile(w.mount.Join(w.getManifestPath()))
	if err == nil {
		err = json.Unmarshal(content, m)
	}
	if err != nil && (w.ReusesShots || !errors.Is(err, fs.ErrNotExist)) {
		return err
	}
	firstIndex := m.UsedCount
	if p.WritesShots = w.OnlyPrepares || len(m.Shots) == 0; p.WritesShots {
		firstIndex = len(m.Shots)
		for index := range w.ShotCount {
			writerIndex := memberIndexes[len(memberIndexes)-1-index*len(memberIndexes)/w.ShotCount]
			m.Shots = append(m.Shots, shotDescription{firstIndex + index, w.ShotSize, w.config.Seed, writerIndex, newRandomName(), w.Workload == FeatureShot})
		}
	} else if w.ReusesShots {
		firstIndex = 0
	}
	if firstIndex < 0 || firstIndex+w.ShotCount > len(m.Shots) {
		return fmt.Errorf("the run needs %d shots, but of the %d that were prepared, earlier runs have loaded %d: prepare more, or reuse them", w.ShotCount, len(m.Shots), m.UsedCount)
	}
	p.Shots = m.Shots[firstIndex : firstIndex+w.ShotCount]
	if !w.OnlyPrepares {
		m.UsedCount = max(m.UsedCount, firstIndex+w.ShotCount)
	}
	return nil
}

func (w *workstation) writeManifest(context.Context) error {
	content, err := json.Marshal(w.plan.Manifest)
	if err != nil {
		return err
	}
	return w.mount.WriteFile(w.getManifestPath(), content)
}

// writeOwnShots writes the new shots of which this mount is the writer, and returns the description of a failure.
func (w *workstation) writeOwnShots(ctx context.Context) string {
	for index, d := range w.plan.Shots {
		if !w.plan.WritesShots || d.WriterIndex != w.index {
			continue
		}
		before, start := w.readUsage(ctx), time.Now()
		writer := caller{writes: &w.writes}
		err := writer.call(ctx, start.Add(bulkTimeoutFactor*w.Timeout), func(ctx context.Context) error { return writeShot(ctx, w.mount, w.shots[index]) })
		if err != nil {
			return fmt.Sprintf("write %s on %s: %v", w.shots[index].path, w.name, err)
		}
		w.addOperation(writeShotSeries, start, nil)
		w.result.WriterUsages = append(w.result.WriterUsages, w.readUsage(ctx).Subtract(before))
	}
	return ""
}

func writeShot(ctx context.Context, mount bench.Mount, s *shot) error {
	if err := os.Mkdir(mount.Join(s.path), os.ModePerm); err != nil {
		return err
	}
	if err := bench.RunParallel(ctx, s.shape.writerThreadCount, len(s.directories), func(index int) error { return mount.MakeDirectories(s.directories[index]) }); err != nil {
		return err
	}
	files := slices.Concat(s.files[:]...)
	return bench.RunParallel(ctx, s.shape.writerThreadCount, len(files), func(index int) error {
		f := &files[index]
		descriptor, err := mount.Open(f.Path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
		if err != nil {
			return err
		}
		buffer := make([]byte, min(writeSize, f.BaseSize))
		for offset := int64(0); offset < f.BaseSize && err == nil; offset += writeSize {
			data := buffer[:min(writeSize, f.BaseSize-offset)]
			f.Key.Fill(data, 0, offset)
			err = bench.WriteAll(descriptor, data)
		}
		return cmp.Or(err, os.NewSyscallError("close", unix.Close(descriptor)))
	})
}

// removeData deletes the run's directory, unless it serves other runs or KeepData is set.
func (w *workstation) removeData(ctx context.Context) error {
	if w.config.KeepData || w.OnlyPrepares || !w.plan.OwnsDirectory {
		return nil
	}
	directory := w.config.GetDirectory()
	w.config.PrintProgress("removing %s", directory)
	err := new(caller).call(context.WithoutCancel(ctx), time.Now().Add(bulkTimeoutFactor*w.Timeout), func(context.Context) error { return w.mount.RemoveAll(directory) })
	if err != nil {
		return fmt.Errorf("remove %s: %w", directory, err)
	}
	return nil
}
