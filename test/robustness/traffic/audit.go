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
// to be absent. It needs a mount if any traffic had one.
func Audit(ctx context.Context, config Config) error {
	w, err := newWorker(ctx, config)
	if err != nil {
		return err
	}
	defer w.closeClients()
	audit := w.Recorder.Begin(history.Operation{Kind: history.Audit})
	reads, err := w.listReads(w.Root, keyDepth)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(auditConcurrency)
	for _, runRead := range reads {
		group.Go(func() error {
			if read := runRead(); read.Outcome != history.Succeeded {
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

// listReads returns a read for each key that is depth levels below filePath, and for each attribute on the way.
func (w *worker) listReads(filePath string, depth int) (reads []func() *history.Operation, err error) {
	for _, listed := range listAttributes(filePath) {
		if w.Mount != "" {
			reads = append(reads, func() *history.Operation { return w.readAttribute(filePath, listed) })
		}
	}
	if depth == 0 {
		return append(reads, func() *history.Operation { return w.auditKey(filePath) }), nil
	}
	names, err := w.listNames(filePath, w.Mount != "")
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", filePath, err)
	}
	for _, name := range names {
		if !strings.HasPrefix(name, temporaryPrefix) {
			found, err := w.listReads(filePath+"/"+name, depth-1)
			if err != nil {
				return nil, err
			}
			reads = append(reads, found...)
		}
	}
	return reads, nil
}

func (w *worker) auditKey(key string) *history.Operation {
	filePath := key
	switch path.Base(path.Dir(path.Dir(key))) {
	case logsDirectory, liveLogsDirectory:
		return w.readLog(key, w.Mount != "", true)
	case namesDirectory:
		return w.readName(key, w.Mount != "")
	case parentsDirectory:
		filePath += parentValuePath
	case publishedDirectory, shotsDirectory, importedDirectory:
		filePath += scenePath
	}
	read, _ := w.readValue(key, filePath, w.Mount != "")
	return read
}
