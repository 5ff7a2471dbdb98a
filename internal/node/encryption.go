package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/health"
)

const (
	encryptionTopic = "node.encryption"

	// The interval between two attempts to get the key, or two checks of the conversion, doubles up to maxEncryptionInterval.
	firstEncryptionInterval, maxEncryptionInterval = 250 * time.Millisecond, 5 * time.Second
	// maxBootDelay is how long a peer without its key delays the services and logins that systemd starts after it.
	maxBootDelay = time.Minute
	// conversionStallTimeout is far above the time that the conversion of one segment takes.
	conversionStallTimeout = 5 * time.Minute
)

// contentFilePatterns match the files of a data directory that can have content or names of the tree.
var contentFilePatterns = []string{"blocks/*.segment", "blocks/quarantine-*", "archive/*.fragments", "cache/*.data", "unsaved/*"}

// diskEncryption is a peer's state of the encryption of its disk.
type diskEncryption struct {
	key encryption.DiskKey
	// progress is nil until the peer has tried to get a key.
	progress atomic.Pointer[conversionProgress]
}

// conversionProgress answers a multicast of encryptionTopic, as JSON.
type conversionProgress struct {
	HasKey bool `json:"has_key"`
	// IsConverted is set once the data directory has no plaintext content.
	IsConverted    bool  `json:"is_converted"`
	PlaintextBytes int64 `json:"plaintext_bytes"`
	EncryptedBytes int64 `json:"encrypted_bytes"`
	// Error is why the peer has no key, or does not advance.
	Error string `json:"error"`
}

// recordProgress returns the text of err, if that differs from the previous one.
func (e *diskEncryption) recordProgress(progress conversionProgress, err error) (newError string) {
	if progress.HasKey = e.key.IsSet(); err != nil {
		progress.Error = strings.ReplaceAll(err.Error(), "\n", "; ")
	}
	if previous := e.progress.Swap(&progress); previous != nil && previous.Error == progress.Error {
		return ""
	}
	return progress.Error
}

// waitForDiskKey is a step of the start. If the disk is or must be encrypted, it returns only with the key, or once ctx ends.
func (p *peer) waitForDiskKey(ctx context.Context) error {
	if p.encryption.key.IsSet() || !p.credentials.IsEncryptionRequired() && !encryption.IsDirectoryEncrypted(p.config.DataDirectory) {
		return nil
	}
	previousPhase := *p.phase.Load()
	defer time.AfterFunc(maxBootDelay, func() { p.notifyServiceManager("READY=1") }).Stop()
	if !p.loadDiskKey(ctx, func(reason string) { p.setPhase("waiting for the key of the encrypted disk: " + reason) }) {
		return ctx.Err()
	}
	p.phase.Store(&previousPhase)
	return nil
}

// loadDiskKey reports false only if ctx has ended. It calls reportFailure with each new cause of a failed attempt.
func (p *peer) loadDiskKey(ctx context.Context, reportFailure func(reason string)) bool {
	fetch := func(ctx context.Context, wrapped []byte) (encryption.Secret, []byte, error) {
		secret, wrapped, err := enrollment.FetchDiskKey(ctx, p.endpoint, p.addresses.getRingAddresses(), wrapped)
		if expiry := p.credentials.GetExpiry(); err != nil && time.Now().After(expiry) {
			err = fmt.Errorf("the certificate expired at %s, so stop the peer and run `pumalo join` again: %w", expiry.Format(time.RFC3339), err)
		}
		return secret, wrapped, err
	}
	owner := fmt.Sprintf("%s of cluster %016x", p.credentials.Name, p.getClusterID())
	for interval := firstEncryptionInterval; !p.encryption.key.IsSet(); interval = min(2*interval, maxEncryptionInterval) {
		secret, err := encryption.LoadSecret(ctx, p.config.DataDirectory, owner, fetch, p.logger)
		if err == nil {
			p.encryption.key.SetSecret(secret)
			p.identity.RequireEncryption() // The credentials may be from before the switch.
		}
		if reason := p.encryption.recordProgress(conversionProgress{}, err); reason != "" && ctx.Err() == nil {
			reportFailure(reason)
		}
		if err != nil && !goroutine.Sleep(ctx, goroutine.AddJitter(interval)) {
			return false
		}
	}
	return true
}

// runConversion waits until the cluster enables encryption, and then replaces every plaintext file of the data directory.
// A spool file goes when its conflict is listed.
func (p *peer) runConversion(ctx context.Context) {
	if !p.credentials.IsEncryptionRequired() && !p.encryptionSignal.Wait(ctx) {
		return
	}
	if p.loadDiskKey(ctx, func(reason string) {
		p.logger.Warn("cannot get a key to encrypt the disk, and will retry", "error", reason)
	}) {
		p.encryption.convertFiles(ctx, p.config.DataDirectory, p.logger, func() error {
			p.archive.StartEncryption()
			return errors.Join(p.store.StartEncryption(ctx), p.cache.RemovePlaintext(ctx))
		})
	}
}

// convertFiles repeats startStores, and records the progress, until directory has no plaintext content or ctx ends.
func (e *diskEncryption) convertFiles(ctx context.Context, directory string, logger *slog.Logger, startStores func() error) {
	var previous encryption.Usage
	for interval, progressTime := firstEncryptionInterval, time.Now(); ; interval = min(2*interval, maxEncryptionInterval) {
		startErr := startStores()
		// The pause precedes the check, so that a file which was being created without the key exists by then.
		if !goroutine.Sleep(ctx, interval) {
			return
		}
		usage, err := encryption.MeasureFiles(directory, contentFilePatterns)
		if err = errors.Join(startErr, err); usage.PlaintextBytes != previous.PlaintextBytes {
			previous, progressTime = usage, time.Now()
		} else if err == nil && usage.PlaintextBytes > 0 && time.Since(progressTime) > conversionStallTimeout {
			err = fmt.Errorf("%s is still plaintext after %s without progress; the peer's log has the cause", usage.PlaintextPath, conversionStallTimeout)
		}
		progress := conversionProgress{IsConverted: usage.PlaintextBytes == 0 && err == nil, PlaintextBytes: usage.PlaintextBytes, EncryptedBytes: usage.EncryptedBytes}
		if reason := e.recordProgress(progress, err); reason != "" {
			logger.Warn("cannot finish encrypting the disk, and will retry", "error", reason)
		}
		if progress.IsConverted {
			logger.Info("the disk is encrypted")
			return
		}
	}
}

// answerEncryptionQuery is the overlay.MulticastHandler of encryptionTopic. It does not wait for the disk.
func (p *peer) answerEncryptionQuery(context.Context, []byte) []byte {
	encoded, _ := json.Marshal(cmp.Or(p.encryption.progress.Load(), &conversionProgress{})) // Its types cannot fail.
	return encoded
}

// describeEncryption asks every running peer. It is called only in a cluster that has enabled encryption.
func (p *peer) describeEncryption(ctx context.Context) health.Encryption {
	ctx, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	survey, _ := p.overlay.MulticastToAll(ctx, encryptionTopic, nil) // A peer that does not answer is not counted as encrypted.
	progressByPeer := map[string]conversionProgress{}
	for _, answer := range survey.Replies {
		var progress conversionProgress
		if json.Unmarshal(answer.Payload, &progress) == nil {
			progressByPeer[answer.Contact.Name] = progress
		}
	}
	return summarizeProgress(progressByPeer)
}

// summarizeProgress weighs all peers equally, because one without a key has not measured its files.
func summarizeProgress(progressByPeer map[string]conversionProgress) health.Encryption {
	described, percentSum := health.Encryption{IsEnabled: true}, 0
	for _, name := range slices.Sorted(maps.Keys(progressByPeer)) {
		if progress := progressByPeer[name]; progress.IsConverted {
			described.EncryptedPeers, percentSum = append(described.EncryptedPeers, name), percentSum+100
		} else {
			converting := health.ConvertingPeer{Name: name, HasKey: progress.HasKey, Percent: progress.computePercent(), Error: progress.Error}
			described.ConvertingPeers, percentSum = append(described.ConvertingPeers, converting), percentSum+converting.Percent
		}
	}
	described.Percent = percentSum / max(len(progressByPeer), 1)
	return described
}

// computePercent returns less than 100, which only a finished conversion reports.
func (r conversionProgress) computePercent() int {
	return int(100 * r.EncryptedBytes / (r.PlaintextBytes + r.EncryptedBytes + 1))
}

// DecryptLog copies the log of the peer that has config from input to output, with its paths and errors decrypted. It takes
// the key from the kernel's keyring.
func DecryptLog(config *Config, output io.Writer, input io.Reader) error {
	secret, err := encryption.ReadKeyringSecret(config.DataDirectory)
	if err != nil {
		return err
	}
	return encryption.DecryptLog(output, input, secret)
}
