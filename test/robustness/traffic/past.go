package traffic

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/test/robustness/history"
)

// maxCatalogAge bounds the number of remembered versions, snapshots and open files under a long retention period.
const maxCatalogAge = 2 * time.Minute

// publishedPaths are the files of a published directory, all of which have the same value.
var publishedPaths = []string{scenePath, "/cache/a", "/cache/b"}

type observedVersion struct {
	key           string
	id            client.VersionID
	retainedUntil time.Duration
}

type observedPublish struct {
	key         string
	value       history.Value
	commitIndex uint64
	callTime    time.Duration
}

type observedSnapshot struct {
	key, name   string
	commitIndex uint64
}

// readPastFile reads filePath on the peer's present mount. The working directory stays in the mount of a killed peer
// until a call notices, which can be after the cluster has recovered.
func (w *worker) readPastFile(filePath string) ([]byte, error) {
	content, err := readFile(filePath)
	if errors.Is(err, unix.ENOTCONN) && enterMount(w.Mount) == nil {
		return readFile(filePath)
	}
	return content, err
}

func (w *worker) stepVersionRead(string) {
	version, _ := w.versions.drawItem(w.getTime())
	if version == nil {
		return
	}
	usesMount := w.Mount != "" && drawPercent(50)
	operation := history.Operation{Kind: history.ReadVersion, Method: formatMethod("read", usesMount), Key: version.key, Version: version.id.String(), RetainedUntil: version.retainedUntil}
	w.recordCall(operation, func(operation *history.Operation) (err error) {
		if usesMount {
			operation.Value, err = decodeContent(w.readPastFile(".pumalo/versions/" + operation.Version))
			return err
		}
		operation.Value, err = decodeContent(w.readVersion(version.id))
		return err
	})
}

func (w *worker) readVersion(versionID client.VersionID) ([]byte, error) {
	file, err := w.pastClient.OpenVersion(w.ctx, versionID)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// publishFiles makes value that of key, by publishing files. It returns nil if it cannot write their local copies.
func (w *worker) publishFiles(key string, value history.Value, files map[string]history.Value) *history.Operation {
	localDirectory, err := os.MkdirTemp("", "pumalo-publish-")
	if err != nil {
		return nil
	}
	defer os.RemoveAll(localDirectory)
	for relativePath, fileValue := range files {
		// A file whose value is unchanged has the same time, and so keeps its version.
		localPath, modificationTime := localDirectory+relativePath, time.Unix(0, int64(fileValue))
		if cmp.Or(os.MkdirAll(filepath.Dir(localPath), directoryMode), os.WriteFile(localPath, encodeContent(fileValue), fileMode),
			os.Chtimes(localPath, modificationTime, modificationTime), os.Chmod(localDirectory, directoryMode)) != nil {
			return nil
		}
	}
	return w.recordChange(history.Write, "client publish", key, 0, value, func(operation *history.Operation) error {
		result, err := w.client.Publish(w.ctx, localDirectory, "/"+key, client.PublishOptions{Base: "now"})
		operation.CommitIndex = uint64(result.CommitIndex)
		return err
	})
}

func (w *worker) stepPublish(directory string) {
	key, value, files := drawKey(directory), drawValue(multiBlockSize), map[string]history.Value{}
	for _, relativePath := range publishedPaths {
		files[relativePath] = value
	}
	publish := w.publishFiles(key, value, files)
	if publish == nil || publish.Outcome != history.Succeeded {
		return
	}
	w.publishes.addItem(observedPublish{key, value, publish.CommitIndex, publish.Call}, publish.Call+min(w.Retention, maxCatalogAge))
	if drawPercent(10) {
		if snapshot, err := w.client.CreateSnapshot(w.ctx, "robustness-"+rand.Text(), ""); err == nil {
			w.snapshots.addItem(observedSnapshot{key, snapshot.Name, uint64(snapshot.CommitIndex)}, publish.Call+min(3*w.Retention, maxCatalogAge))
		}
	}
}

// stepRestore brings back an earlier publish, whose blocks may be close to their collection, and reads the result.
func (w *worker) stepRestore(string) {
	publish, _ := w.publishes.drawItem(w.getTime())
	if publish == nil {
		return
	}
	w.recordChange(history.Write, "client restore", publish.key, 0, publish.value, func(operation *history.Operation) error {
		result, err := w.client.Restore(w.ctx, "/"+publish.key, fmt.Sprint("@", publish.commitIndex), client.RestoreOptions{})
		operation.CommitIndex, operation.RetainedUntil = uint64(result.CommitIndex), publish.callTime+w.Retention
		return err
	})
	w.readValue(publish.key, publish.key+publishedPaths[mathrand.N(len(publishedPaths))], w.Mount != "")
}

// stepPinnedRead reads a directory at the commit index of a publish, or just before it.
func (w *worker) stepPinnedRead(string) {
	if publish, _ := w.publishes.drawItem(w.getTime()); publish != nil {
		commitIndex := publish.commitIndex - mathrand.Uint64N(2)
		w.readPinned("read at index", publish.key, fmt.Sprint("@", commitIndex), commitIndex, publish.callTime+w.Retention)
	}
}

func (w *worker) stepSnapshotRead(string) {
	snapshot, expired := w.snapshots.drawItem(w.getTime())
	if snapshot != nil {
		w.readPinned("read at snapshot", snapshot.key, snapshot.name, snapshot.commitIndex, history.Infinity)
	}
	for _, snapshot := range expired {
		_ = w.client.DeleteSnapshot(w.ctx, snapshot.name) // only saves space
	}
}

func (w *worker) readPinned(method, key, when string, commitIndex uint64, retainedUntil time.Duration) {
	usesMount := w.Mount != "" && drawPercent(50)
	readContent := func(filePath string) (content []byte, err error) {
		if usesMount {
			return w.readPastFile(".pumalo/at/" + when + "/" + filePath)
		}
		content, _, err = w.pastClient.ReadFile(w.ctx, "/"+filePath, client.At(when))
		return content, err
	}
	operation := history.Operation{Kind: history.ReadPinned, Method: formatMethod(method, usesMount), Key: key, CommitIndex: commitIndex, RetainedUntil: retainedUntil}
	w.recordPublishedRead(operation, readContent)
}

// recordPublishedRead reads every file of the published directory operation.Key.
func (w *worker) recordPublishedRead(operation history.Operation, readContent func(filePath string) ([]byte, error)) {
	w.recordCall(operation, func(operation *history.Operation) error {
		for index, relativePath := range publishedPaths {
			value, err := decodeContent(readContent(operation.Key + relativePath))
			if err != nil {
				return err
			}
			if index > 0 && value != operation.Value {
				return fmt.Errorf("%w: %s has value %d, and %s has value %d", errInvalidContent, publishedPaths[0], operation.Value, relativePath, value)
			}
			operation.Value = value
		}
		return nil
	})
}

func (w *worker) stepLastKnownRead(string) {
	publish, _ := w.publishes.drawItem(w.getTime())
	if publish == nil {
		return
	}
	operation := history.Operation{Kind: history.ReadLastKnown, Method: "client read", Key: publish.key, SeenIndex: publish.commitIndex, Since: publish.callTime, RetainedUntil: history.Infinity}
	w.recordCall(operation, func(operation *history.Operation) error {
		content, info, err := w.pastClient.ReadFile(w.ctx, "/"+publish.key+publishedPaths[0], client.At("last-known"))
		if operation.Value, err = decodeContent(content, err); err == nil {
			operation.CommitIndex = uint64(info.CommitIndex)
		}
		return err
	})
}
