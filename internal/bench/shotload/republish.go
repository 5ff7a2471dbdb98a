package shotload

import (
	"cmp"
	"context"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/pattern"
	"github.com/pumalo/pumalo/internal/errkind"
)

// Names of the measurements that ProductionConfig.Republish adds.
const (
	// RepublishSaves write the edited files after the CrowdLoads, and RepublishedLoads follow them.
	RepublishSaves   = "republish"
	RepublishedLoads = "republished"
	// InsertionCase, like each pair's name, is the prefix of the measurements NAME-old, NAME-save and NAME-new.
	InsertionCase = "insertion"
)

// Methods of saving an edited file. The last two leave the old version at its path.
const (
	SaveInPlace        = "in-place"
	SaveByRename       = "rename"
	SaveInNewDirectory = "new-directory"
	SaveUnderNewName   = "new-name"
)

const (
	editsPerFile      = 10
	changedPercentage = 5
)

var allSaveMethods = []string{SaveInPlace, SaveByRename, SaveInNewDirectory, SaveUnderNewName}

// RepublishConfig describes the new versions that a crowd loads after the old ones. Start from NewRepublishConfig.
type RepublishConfig struct {
	// SaveMethods apply to a shot's large files in turn. Pairs use the last one.
	SaveMethods []string
	// InsertionFileSize is the size of a file that gets one byte inserted at its start, under a new name. Zero omits it.
	InsertionFileSize int64
	// PairDirectory, if not empty, holds files CASE/old.EXT and CASE/new.EXT. Only machine 0 reads it.
	PairDirectory string
}

// NewRepublishConfig returns the standard edits.
func NewRepublishConfig() *RepublishConfig {
	return &RepublishConfig{SaveMethods: slices.Clone(allSaveMethods), InsertionFileSize: 200 << 20}
}

func (c *RepublishConfig) validate() error {
	isUnknown := func(method string) bool { return !slices.Contains(allSaveMethods, method) }
	if len(c.SaveMethods) == 0 || slices.ContainsFunc(c.SaveMethods, isUnknown) {
		return errkind.Invalid.Errorf("save methods %q must be one or more of %q", c.SaveMethods, allSaveMethods)
	}
	return nil
}

// runRepublish runs the crowds, each of which ends with republishShot, and then the cases of one file.
func (p *production) runRepublish(ctx context.Context) error {
	pairs, err := p.sharePairList()
	if err == nil {
		err = p.runCrowds(ctx)
	}
	p.reportsByteCounts = true
	if size := p.config.Republish.InsertionFileSize; size > 0 && err == nil {
		original := p.newStreamedFile(p.dataset.root+"/insertion/v001/cache.abc", size)
		segments := pattern.Segments{{Generation: 1, Length: 1}, {Length: original.BaseSize}}
		edited := original.newVersion(SaveUnderNewName, original.BaseSize+1, content{Segments: segments})
		err = p.republishFile(ctx, InsertionCase, original, edited)
	}
	for index := 0; index < len(pairs) && err == nil; index++ {
		err = p.republishPair(ctx, pairs[index])
	}
	return err
}

// newVersion returns the file that results from saving size bytes of newContent over f with method.
func (f *file) newVersion(method string, size int64, newContent content) *file {
	edited := *f
	edited.BaseSize, edited.spans, edited.content, edited.isSavedByRename = size, []span{{0, size}}, newContent, method == SaveByRename
	switch extension := path.Ext(f.Path); method {
	case SaveInNewDirectory:
		edited.Path = path.Join(f.Path, "../../v002", path.Base(f.Path))
	case SaveUnderNewName:
		edited.Path = strings.TrimSuffix(f.Path, extension) + "_v002" + extension
	}
	return &edited
}

// editLargeFiles makes s refer to new versions of its textures and caches, and returns those and their count of new bytes.
func (p *production) editLargeFiles(s *shot) (files []*file, newByteCount int64) {
	random, methods := rand.New(rand.NewPCG(p.Seed, saveStream)), p.config.Republish.SaveMethods
	for index, r := range s.references {
		if r.BaseSize > wholeReadSize {
			segments := pattern.DrawEdits(random, r.BaseSize, r.BaseSize*changedPercentage/100, editsPerFile)
			size, newSize := segments.CountBytes()
			edited := r.newVersion(methods[len(files)%len(methods)], size, content{Segments: segments})
			s.references[index], files, newByteCount = s.newReference(edited), append(files, edited), newByteCount+newSize
		}
	}
	return files, newByteCount
}

// republishShot edits s, which the crowd has loaded, and has each mount repeat its task.
func (p *production) republishShot(ctx context.Context, s *shot, roundIndex int) error {
	files, newByteCount := p.editLargeFiles(s)
	p.values["edited_file_count"], p.values["new_bytes"] = float64(len(files)), float64(newByteCount)
	taskBytes := p.getMeanTaskBytes(s)
	if err := p.saveFiles(ctx, RepublishSaves, taskBytes, files...); err != nil {
		return err
	}
	return p.loadInCrowd(ctx, RepublishedLoads, s, taskBytes, roundIndex)
}

// saveFiles writes files on mount 0. The phase includes SettleTime, so that its usage shows what peers transfer before the loads.
func (p *production) saveFiles(ctx context.Context, name string, byteCount int64, files ...*file) error {
	var directories []directory
	for _, f := range files {
		parentPath := path.Dir(f.Path)
		index := slices.IndexFunc(directories, func(d directory) bool { return d.path == parentPath })
		if index < 0 {
			index, directories = len(directories), append(directories, directory{path: parentPath})
		}
		directories[index].files = append(directories[index].files, f)
	}
	var saveErr error
	err := p.runPhase(ctx, name, 0, byteCount, func(start time.Time) {
		if p.run.MachineIndex != 0 {
			return
		}
		if saveErr = createDirectories(ctx, p.run, directories, func(path string) string { return path }); saveErr == nil {
			p.latencies.AddLatencies(name, time.Since(start))
			saveErr = bench.SleepUntil(ctx, time.Now().Add(p.config.SettleTime))
		}
	})
	return cmp.Or(saveErr, err)
}

// republishFile has every mount but the writer's load original, and then edited.
func (p *production) republishFile(ctx context.Context, name string, original, edited *file) error {
	s := p.dataset.newEmptyShot(0)
	s.path, s.directories = path.Join(original.Path, "../.."), []directory{{path: path.Dir(original.Path), files: []*file{original}}}
	loadVersion := func(version string, f *file) error {
		class := name + "-" + version
		p.values[class+"_file_bytes"] = float64(f.BaseSize)
		return p.loadOnReaders(ctx, class, s, f.BaseSize, slices.Repeat([][]reference{{s.newReference(f)}}, len(p.views)))
	}
	if err := p.writeShots(ctx, 0, s); err != nil {
		return err
	}
	if err := loadVersion("old", original); err != nil {
		return err
	}
	if err := p.saveFiles(ctx, name+"-save", edited.BaseSize, edited); err != nil {
		return err
	}
	return loadVersion("new", edited)
}
