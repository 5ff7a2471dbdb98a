package traffic

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// A live log stays open while it is written and followed. Each mount writes one of two logs and follows the other, so
// that no follower sees unsaved appends.

const (
	maxRecordCount = 8
	// Appends must arrive within maxPollCount polls. Only those count during which the cluster was available.
	maxPollCount    = 40
	pollInterval    = 250 * time.Millisecond
	maxPollDuration = 30 * time.Second
)

func (w *worker) formatLiveLogKey(directory string, isWritten bool) string {
	index := w.Peer[len(w.Peer)-1] % 2
	if !isWritten {
		index = 1 - index
	}
	return fmt.Sprintf("%s/%d.log", directory, index)
}

// stepLiveLog appends records through one descriptor. Its close acknowledges them all.
func (w *worker) stepLiveLog(directory string) {
	key := w.formatLiveLogKey(directory, true)
	var appends []*history.Operation
	err := withDescriptor(key, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND, func(descriptor int) error {
		for range 1 + rand.N(maxRecordCount) {
			time.Sleep(rand.N(4 * w.Interval))
			value := drawValue(inlineSize)
			appends = append(appends, w.Recorder.Begin(history.Operation{Kind: history.Append, Method: "mount live log", Key: key, Value: value}))
			if err := writeDescriptor(descriptor, encodeValue(value)); err != nil {
				return err
			}
		}
		if drawPercent(50) {
			return nil
		}
		lastRecord := encodeValue(appends[len(appends)-1].Value)
		wait := w.pollLog("commit", key, func() (hasArrived, isAvailable bool, err error) {
			content, _, readErr := w.client.ReadFile(w.ctx, "/"+key)
			if bytes.Contains(content, lastRecord) {
				return true, true, nil
			}
			isAvailable = readErr == nil && w.probeMount(directory)
			return false, isAvailable, checkConnected(descriptor)
		})
		if wait.Outcome == history.Refused {
			if err := unix.Fsync(descriptor); err != nil {
				return err // The appends have failed, and their writer is told so.
			}
		}
		w.recordPoll(wait)
		return nil
	})
	w.recoverMount(err)
	for _, operation := range appends {
		outcome := classifyError(operation, err)
		if err != nil {
			outcome = history.Unknown // It may have been committed before the failure.
		}
		w.Recorder.End(operation, outcome)
	}
}

// stepFollower opens a log, waits until the socket shows it longer, and then until the descriptor does.
func (w *worker) stepFollower(directory string) {
	key := w.formatLiveLogKey(directory, false)
	w.recoverMount(withDescriptor(key, unix.O_RDONLY, func(descriptor int) error {
		for range maxRecordCount / 2 {
			time.Sleep(rand.N(pollInterval * 4))
			expectedSize, err := w.getFileSize(key, false)
			if err != nil {
				return err
			}
			w.recordPoll(w.pollLog("follow", key, func() (hasArrived, isAvailable bool, err error) {
				read := w.recordCall(history.Operation{Kind: history.FollowLog, Method: "mount pread", Key: key}, func(operation *history.Operation) error {
					content, readErr := readDescriptor(descriptor)
					err = readErr
					recordLogContent(operation, content, false)
					return readErr
				})
				_, _, readErr := w.client.ReadFile(w.ctx, "/"+key)
				return read.Size*valueSize >= expectedSize, readErr == nil, err
			}))
		}
		return nil
	}))
}

// checkConnected fails if the peer has restarted since descriptor was opened.
func checkConnected(descriptor int) error { return unix.Fstatfs(descriptor, new(unix.Statfs_t)) }

// pollLog returns whether appends arrive in time. The outcome is unknown if poll fails or the cluster stays unavailable.
func (w *worker) pollLog(method, key string, poll func() (hasArrived, isAvailable bool, err error)) *history.Operation {
	wait := w.Recorder.Begin(history.Operation{Kind: history.AwaitLog, Method: method, Key: key})
	for pollCount, deadline := 0, time.Now().Add(maxPollDuration); time.Now().Before(deadline); time.Sleep(pollInterval) {
		hasArrived, isAvailable, err := poll()
		if isAvailable {
			pollCount++
		}
		switch {
		case err != nil:
			return wait
		case hasArrived:
			wait.Outcome = history.Succeeded
			return wait
		case pollCount == maxPollCount:
			wait.Outcome = history.Refused
			return wait
		}
	}
	return wait
}

func (w *worker) recordPoll(wait *history.Operation) { w.Recorder.End(wait, wait.Outcome) }
