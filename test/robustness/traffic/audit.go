package traffic

import (
	"context"
	"fmt"
	"path"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/test/robustness/history"
)

const (
	auditConcurrency = 16
	keyDepth         = 3 // WORKLOAD/GENERATION/NAME
)

// Audit reads every key under config.Root, after all traffic has ended. The checkers take a key that it does not find
// to be absent.
func Audit(ctx context.Context, config Config) error {
	w, err := newWorker(ctx, config)
	if err != nil {
		return err
	}
	defer w.closeClients()
	audit := w.Recorder.Begin(history.Operation{Kind: history.Audit})
	keys, err := w.listKeys(w.Root, keyDepth)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(auditConcurrency)
	for _, key := range keys {
		group.Go(func() error {
			if read := w.auditKey(key); read.Outcome != history.Succeeded {
				return fmt.Errorf("a read of the audit failed: %s", read)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	w.Recorder.End(audit, history.Succeeded)
	return nil
}

func (w *worker) listKeys(directory string, depth int) (keys []string, err error) {
	if depth == 0 {
		return []string{directory}, nil
	}
	names, err := w.listNames(directory, w.Mount != "")
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", directory, err)
	}
	for _, name := range names {
		if !strings.HasPrefix(name, temporaryPrefix) {
			found, err := w.listKeys(directory+"/"+name, depth-1)
			if err != nil {
				return nil, err
			}
			keys = append(keys, found...)
		}
	}
	return keys, nil
}

func (w *worker) auditKey(key string) *history.Operation {
	filePath := key
	switch path.Base(path.Dir(path.Dir(key))) {
	case logsDirectory:
		return w.readLog(key, w.Mount != "", true)
	case parentsDirectory:
		filePath += parentValuePath
	case publishedDirectory:
		filePath += publishedPaths[0]
	}
	read, _ := w.readValue(key, filePath, w.Mount != "")
	return read
}
