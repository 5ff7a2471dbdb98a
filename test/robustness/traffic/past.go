package traffic

import (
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
var publishedPaths = []string{"/scene", "/cache/a", "/cache/b"}

type observedVersion struct {
	key           string
	id            client.VersionID
	retainedUntil time.Duration
}

type observedPublish struct {
	key         string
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
		file, err := w.pastClient.OpenVersion(w.ctx, version.id)
		if err != nil {
			return err
		}
		defer file.Close()
		operation.Value, err = decodeContent(io.ReadAll(file))
		return err
	})
}

func (w *worker) stepPublish(directory string) {
	key, value := drawKey(directory), drawValue(multiBlockSize)
	localDirectory, err := os.MkdirTemp("", "pumalo-publish-")
	if err != nil {
		return
	}
	defer os.RemoveAll(localDirectory)
	for _, relativePath := range publishedPaths {
		localPath := localDirectory + relativePath
		if os.MkdirAll(filepath.Dir(localPath), 0o755) != nil || os.WriteFile(localPath, encodeContent(value), 0o644) != nil {
			return
		}
	}
	publish := w.recordChange(history.Write, "client publish", key, 0, value, func(operation *history.Operation) error {
		result, err := w.client.Publish(w.ctx, localDirectory, "/"+key, client.PublishOptions{})
		operation.CommitIndex = uint64(result.CommitIndex)
		return err
	})
	if publish.Outcome != history.Succeeded {
		return
	}
	w.publishes.addItem(observedPublish{key, publish.CommitIndex, publish.Call}, publish.Call+min(w.Retention, maxCatalogAge))
	if drawPercent(10) {
		if snapshot, err := w.client.CreateSnapshot(w.ctx, "robustness-"+rand.Text(), ""); err == nil {
			w.snapshots.addItem(observedSnapshot{key, snapshot.Name, uint64(snapshot.CommitIndex)}, publish.Call+min(3*w.Retention, maxCatalogAge))
		}
	}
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
	w.recordCall(operation, func(operation *history.Operation) error {
		for index, relativePath := range publishedPaths {
			value, err := decodeContent(readContent(key + relativePath))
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
