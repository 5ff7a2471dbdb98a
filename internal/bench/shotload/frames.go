package shotload

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
)

// frameInterval is long enough for the standard saves to change most edited files of a popular shot.
const frameInterval = time.Second

// runFrames makes each mount load one shot again and again for half the duration, while saves continue. Between two
// frames, the same process loads a local copy of that shot.
func (p phase) runFrames(ctx context.Context) error {
	p.PrintProgress("loading successive frames")
	localTask := p.GetTask(-1)
	var err error
	if localTask.Directory, err = os.MkdirTemp("", "pumalo-bench-"); err != nil {
		return err
	}
	defer os.RemoveAll(localTask.Directory)
	shots, localShots := make([]*shot, len(p.views)), make(map[*shot]*shot)
	random := rand.New(rand.NewPCG(p.Seed, loadStream))
	for mountIndex, v := range p.views {
		s := p.dataset.shots[bench.DrawZipf(random, len(p.dataset.shots))]
		if shots[mountIndex] = s; v.FileSystem != nil && localShots[s] == nil {
			if localShots[s], err = copyShot(s, bench.Mount(localTask.Directory)); err != nil {
				return err
			}
		}
	}
	if err := p.run.WaitForMachines(ctx); err != nil {
		return err
	}
	p.phaseCount++
	start, duration := time.Now(), max(p.Duration/2, 2*frameInterval)
	var sources sync.WaitGroup
	sources.Go(func() { p.runSaves(ctx, duration) })
	for mountIndex, v := range p.views {
		if v.FileSystem == nil {
			continue
		}
		s, localView := shots[mountIndex], view{mountIndex: mountIndex, task: &localTask}
		sources.Go(func() {
			var frameClasses, localClasses []string // The first frame is not measured.
			for offset := frameInterval * time.Duration(mountIndex) / time.Duration(len(p.views)); offset < duration; offset += frameInterval {
				if bench.SleepUntil(ctx, start.Add(offset)) == nil {
					p.loadShot(ctx, s, v, time.Now(), 1, frameClasses...)
				}
				if bench.SleepUntil(ctx, start.Add(offset+frameInterval/2)) == nil {
					p.loadShot(ctx, localShots[s], localView, time.Now(), 1, localClasses...)
				}
				frameClasses, localClasses = []string{NextFrames}, []string{LocalFrames}
			}
		})
	}
	sources.Wait()
	return ctx.Err()
}

// copyShot writes the first generation of the files of s to local, and returns a shot in which none is edited.
func copyShot(s *shot, local bench.Mount) (*shot, error) {
	copied := &shot{path: s.path, isWarm: make([]atomic.Bool, len(s.isWarm))}
	var err error
	for _, directory := range searchDirectories {
		err = errors.Join(err, local.MakeDirectories(s.path+"/"+directory))
	}
	for _, r := range s.references {
		for _, f := range append([]reference{r}, r.variants...) {
			if err == nil {
				err = errors.Join(local.MakeDirectories(path.Dir(f.Path)), local.WriteFile(f.Path, f.BuildContent(0)))
			}
		}
		unedited := *r.file
		unedited.editor = nil
		copied.addReference(&unedited)
	}
	return copied, err
}
