package openfile

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/version"
)

// The spool has one local file for each conflict that the cluster has not listed yet (docs/formats/spool.md).

const (
	spoolFormatVersion = 1
	spoolChunkSize     = 1 << 20
	maxSpoolHeaderSize = 1 << 20
)

// spoolHeader is the first line of a spool file. The content follows it.
type spoolHeader struct {
	FormatVersion    int            `json:"format_version"`
	Root             []byte         `json:"root"`
	SourceIdentities [][]byte       `json:"source_identities"`
	OpenIndex        id.CommitIndex `json:"open_index"`
	Size             int64          `json:"size"`
	HasContent       bool           `json:"has_content"`
}

// spoolFile is where a conflict is on the local disk.
type spoolFile struct {
	path   string
	cipher *encryption.Cipher
	// contentOffset is zero if the file has no content. byteCount is the size of that content.
	contentOffset, byteCount int64
}

// writeSpoolFile durably stores draft, with the content of source unless that is nil.
func (t *Table) writeSpoolFile(ctx context.Context, draft namespace.ConflictDraft, source *version.FileEditor) (spoolFile, error) {
	header := spoolHeader{FormatVersion: spoolFormatVersion, Root: draft.Root.Encode(), Size: draft.Size, HasContent: source != nil}
	header.OpenIndex = draft.OpenIndex
	for _, identity := range draft.SourceIdentities {
		header.SourceIdentities = append(header.SourceIdentities, identity[:])
	}
	line, _ := json.Marshal(header) // Its types cannot fail.
	line = append(line, '\n')
	file := spoolFile{cipher: t.DiskKey.NewCipher()}
	file.path = filepath.Join(t.SpoolDirectory, draft.Root.Identity.String()+file.cipher.GetLabel())
	if source != nil {
		file.contentOffset, file.byteCount = int64(len(line)), draft.Size
	}
	err := atomicfile.WriteStream(file.path, 0o600, func(output io.Writer) error {
		output = file.cipher.NewWriter(output)
		_, err := output.Write(line)
		buffer := make([]byte, min(file.byteCount, spoolChunkSize))
		for offset := int64(0); offset < file.byteCount && err == nil; offset += spoolChunkSize {
			var count int
			if count, err = source.ReadAt(ctx, buffer, offset); err == nil {
				_, err = output.Write(buffer[:count])
			}
			err = errors.Join(err, ctx.Err())
		}
		return err
	})
	if err != nil {
		return spoolFile{}, err
	}
	return file, nil
}

// decodeSpoolFile returns the conflict in input, which has fileSize bytes, and where its content is.
func decodeSpoolFile(input io.Reader, fileSize int64) (draft namespace.ConflictDraft, file spoolFile, err error) {
	line, err := bufio.NewReader(io.LimitReader(input, maxSpoolHeaderSize)).ReadBytes('\n')
	if err != nil {
		return draft, file, fmt.Errorf("read the header: %w", err)
	}
	var header spoolHeader
	if err := json.Unmarshal(line, &header); err != nil {
		return draft, file, fmt.Errorf("decode the header: %w", err)
	}
	if header.FormatVersion != spoolFormatVersion {
		return draft, file, errkind.Unsupported.Errorf("format version is %d, expected %d", header.FormatVersion, spoolFormatVersion)
	}
	if draft.Size, draft.OpenIndex = header.Size, header.OpenIndex; header.HasContent {
		file.contentOffset, file.byteCount = int64(len(line)), header.Size
	}
	if contentSize := fileSize - int64(len(line)); contentSize != file.byteCount || header.Size < 0 {
		return draft, file, errkind.Corrupt.Errorf("content has %d bytes, and the header states %d", contentSize, header.Size)
	}
	for _, encoded := range header.SourceIdentities {
		identity, err := id.IdentityFromBytes(encoded)
		if err != nil {
			return draft, file, err
		}
		draft.SourceIdentities = append(draft.SourceIdentities, identity)
	}
	draft.Root, err = version.DecodeRoot(header.Root)
	return draft, file, err
}

func (t *Table) readSpoolFile(path string) (*unlistedConflict, error) {
	cipher, err := t.DiskKey.OpenCipher(filepath.Base(path))
	if err != nil {
		return nil, err
	}
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	info, err := input.Stat()
	if err != nil {
		return nil, err
	}
	draft, file, err := decodeSpoolFile(cipher.NewReader(input), info.Size())
	file.path, file.cipher = path, cipher
	return &unlistedConflict{draft: draft, file: file}, err
}

// loadSpool queues the conflicts that an earlier run of the peer has left. It leaves a file that it cannot read in place.
func (t *Table) loadSpool() error {
	if t.SpoolDirectory == "" {
		return nil
	}
	if err := os.MkdirAll(t.SpoolDirectory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(t.SpoolDirectory)
	for _, entry := range entries {
		path := filepath.Join(t.SpoolDirectory, entry.Name())
		if strings.HasPrefix(entry.Name(), ".") { // a write that a crash has interrupted
			err = errors.Join(err, os.Remove(path))
		} else if conflict, err := t.readSpoolFile(path); err != nil {
			t.Logger.Warn("an unsaved file cannot be listed as a conflict", "spool_path", path, "error", err)
		} else {
			t.unlisted.addUsage(1, conflict.file.byteCount)
			t.unlisted.push(conflict)
		}
	}
	return err
}

// removePurgedSpoolFiles does not wait for the queue, which can be busy for listTimeout. That drops their conflicts later.
func (t *Table) removePurgedSpoolFiles(ctx context.Context) error {
	if t.SpoolDirectory == "" {
		return nil
	}
	entries, err := os.ReadDir(t.SpoolDirectory)
	for _, entry := range entries {
		conflict, readErr := t.readSpoolFile(filepath.Join(t.SpoolDirectory, entry.Name()))
		if readErr != nil {
			continue // It has been listed meanwhile, or is still being written.
		}
		conflict.draft.IsSelfContained = true
		if checkErr := t.Namespace.CheckUnpurged(ctx, conflict.draft); errors.Is(checkErr, namespace.ErrPurged) {
			err = errors.Join(err, os.RemoveAll(conflict.file.path))
		} else if checkErr != nil {
			return checkErr
		}
	}
	return err
}

// copyContent writes the content of the file to target.
func (s spoolFile) copyContent(ctx context.Context, target *version.FileEditor) error {
	input, err := os.Open(s.path)
	if err != nil {
		return err
	}
	defer input.Close()
	buffer := make([]byte, min(s.byteCount, spoolChunkSize))
	for offset := int64(0); offset < s.byteCount && err == nil; offset += spoolChunkSize {
		chunk := buffer[:min(s.byteCount-offset, spoolChunkSize)]
		if _, err = input.ReadAt(chunk, s.contentOffset+offset); err == nil {
			s.cipher.Decrypt(chunk, s.contentOffset+offset, 0)
			err = target.WriteAt(ctx, chunk, offset)
		}
	}
	return err
}
