package production

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
)

// At least one in coldTaskInterval tasks of a Farm has a shot that is new to its mount, as long as there is such a shot.
const coldTaskInterval = 3

// runCrowdTask loads the shot at start. Its writer does so only if there is no other mount.
func (w *workstation) runCrowdTask(ctx context.Context, t task, start time.Time) {
	if isWriter := w.plan.Shots[0].WriterIndex == w.index; !isWriter || len(w.group.MemberIndexes) == 1 {
		w.loader.runLoad(ctx, t, start, listSeriesPrefixes(!isWriter && !w.ReusesShots))
	}
}

// runFarmTasks starts a task every TaskInterval until Duration after start. The mounts' first tasks are spread evenly
// over one interval.
func (w *workstation) runFarmTasks(ctx context.Context, start time.Time) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	random := w.newRandom(taskStream)
	chooser := shotChooser{random: random}
	for _, s := range w.plan.Shots {
		chooser.isNew = append(chooser.isNew, s.WriterIndex != w.index && !w.ReusesShots)
	}
	phase := float64(slices.Index(w.group.MemberIndexes, w.index)) / float64(len(w.group.MemberIndexes))
	for taskIndex := 0; ; taskIndex++ {
		delay := time.Duration((float64(taskIndex) + phase) * float64(w.TaskInterval))
		shotIndex, isCold := chooser.chooseShot()
		s := w.shots[shotIndex]
		t := s.drawTask(w.Traffic, random)
		if delay >= w.Duration || bench.SleepUntil(ctx, start.Add(delay)) != nil {
			return
		}
		tasks.Go(func() {
			if w.loader.runLoad(ctx, t, start.Add(delay), listSeriesPrefixes(isCold)) {
				w.announce(w.saveFrame(ctx, &caller{writes: &w.writes}, w.getFramePath(s.getOutputDirectory(), taskIndex))...)
			}
		})
	}
}

// shotChooser draws the shots of one mount's tasks.
type shotChooser struct {
	random *rand.Rand
	// isNew tells for each shot whether the mount has neither written nor loaded it.
	isNew                []bool
	taskCount, coldCount int
}

// chooseShot draws by Zipf popularity, and among the new shots if too few tasks would be cold otherwise.
func (c *shotChooser) chooseShot() (shotIndex int, isCold bool) {
	c.taskCount++
	needsNewShot := c.coldCount*coldTaskInterval < c.taskCount && slices.Contains(c.isNew, true)
	for {
		shotIndex = bench.DrawZipf(c.random, len(c.isNew))
		if c.isNew[shotIndex] {
			c.isNew[shotIndex] = false
			c.coldCount++
			return shotIndex, true
		}
		if !needsNewShot {
			return shotIndex, false
		}
	}
}
