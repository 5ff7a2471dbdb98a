package traffic

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// A shot is a published directory with enough files for a load profile. The value in its scene determines every other
// file, and two values have most files in common. Textures are read sparsely, so that peers fetch slices.

const (
	scenePath     = "/scene"
	shotFileCount = 64
	textureCount  = 4
	// Each publish adds one of markerCount names, and every load looks up all of them.
	markerCount     = 16
	markerDirectory = "/markers"
	tileCount       = 3
	tileSize        = 6000
)

// errOtherValue reports a file, name or listing that belongs to another value of its shot.
var errOtherValue = fmt.Errorf("%w: the shot mixes two publishes", errInvalidContent)

// getShotFile returns the path and the value of a file of the shot at key, while that has shotValue.
func getShotFile(key string, shotValue history.Value, index int) (relativePath string, value history.Value) {
	class, changeInterval := sizeClass(index%2), history.Value(12)
	if index < textureCount {
		class, changeInterval = multiBlockSize, 2
	}
	seed := history.HashValues(history.Value(crc32.ChecksumIEEE([]byte(key))), history.Value(index), 0)
	if changed := history.HashValues(seed, shotValue, 0); changed>>32%changeInterval == 0 {
		seed = changed
	}
	return fmt.Sprintf("/part-%d/%d", index%3, index), newValue(uint64(seed>>16), class)
}

func getMarkerIndex(shotValue history.Value) int {
	return int(shotValue >> sizeClassBitCount % markerCount)
}

func (w *worker) stepShotPublish(directory string) {
	key, value := drawKey(directory), drawValue(inlineSize)
	files := map[string]history.Value{scenePath: value, history.FormatEntryKey(markerDirectory, getMarkerIndex(value)): history.Empty}
	for index := range shotFileCount {
		relativePath, fileValue := getShotFile(key, value, index)
		files[relativePath] = fileValue
	}
	w.publishFiles(key, value, files)
}

// stepShotLoad loads a shot in the current tree. That may change meanwhile, so only each file by itself must be valid
// unless the scene has the same value afterwards.
func (w *worker) stepShotLoad(directory string) {
	key := drawKey(directory)
	before, _ := w.readValue(key, key+scenePath, true)
	if before.Outcome != history.Succeeded || before.Value == history.Absent {
		return
	}
	w.recordCall(history.Operation{Kind: history.Read, Method: "mount shot load", Key: key}, func(operation *history.Operation) (err error) {
		loadErr := checkShotFiles("", key, before.Value)
		if loadErr != nil && !errors.Is(loadErr, errOtherValue) {
			return loadErr
		}
		if operation.Value, err = decodeContent(readFile(key + scenePath)); err == nil && operation.Value == before.Value {
			return loadErr
		}
		return err
	})
}

// loadShot returns the value of the shot at key in a tree that cannot change. root is empty or ends with a slash.
func loadShot(root, key string) (history.Value, error) {
	value, err := decodeContent(readFile(root + key + scenePath))
	if err == nil {
		err = checkShotFiles(root, key, value)
	}
	return value, err
}

// checkShotFiles prefers any other error to errOtherValue.
func checkShotFiles(root, key string, shotValue history.Value) (mismatch error) {
	for index := range shotFileCount {
		relativePath, expected := getShotFile(key, shotValue, index)
		switch value, err := readShotFile(root+key+relativePath, index); {
		case errors.Is(err, fs.ErrNotExist):
			return fmt.Errorf("%w: %s is missing", errInvalidContent, relativePath)
		case err != nil:
			return err
		case value != expected:
			mismatch = fmt.Errorf("%w: %s has value %d, expected %d", errOtherValue, relativePath, value, expected)
		}
	}
	markerErr := checkMarkers(root+key+markerDirectory, getMarkerIndex(shotValue))
	return cmp.Or(markerErr, mismatch)
}

func checkMarkers(directory string, expectedIndex int) error {
	names, err := readDirectory(directory)
	for index := 0; index < markerCount && err == nil; index++ {
		marker := history.FormatEntryKey(directory, index)
		var status unix.Stat_t
		isListed, statErr := slices.Contains(names, path.Base(marker)), unix.Stat(marker, &status)
		if statErr != nil && !errors.Is(statErr, fs.ErrNotExist) {
			return statErr
		}
		if isListed != (statErr == nil) || index == expectedIndex && !isListed {
			return fmt.Errorf("%w: the listing is %v, expected %d in it, and stat finds %d: %t", errOtherValue, names, expectedIndex, index, statErr == nil)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is missing", errInvalidContent, markerDirectory)
	}
	return err
}

func readShotFile(filePath string, index int) (value history.Value, err error) {
	if index >= textureCount {
		return decodeContent(readFile(filePath))
	}
	err = withDescriptor(filePath, unix.O_RDONLY, func(descriptor int) (err error) {
		value, err = readTiles(descriptor)
		return err
	})
	return value, err
}

// readTiles returns the value of a texture, after it has verified a few ranges. All but one are the same in every load.
func readTiles(descriptor int) (history.Value, error) {
	header := make([]byte, valueSize)
	if _, err := unix.Pread(descriptor, header, 0); err != nil {
		return 0, err
	}
	value := decodeValue(header)
	expected := encodeContent(value)
	offsets := []int{rand.N(len(expected) + 1)}
	for index := range tileCount {
		offsets = append(offsets, len(expected)*(tileCount-index)/(tileCount+1))
	}
	for _, offset := range offsets {
		tile, length := make([]byte, tileSize), 0
		for count := 1; count > 0 && length < tileSize; length += count {
			var err error
			if count, err = unix.Pread(descriptor, tile[length:], int64(offset+length)); err != nil {
				return value, err
			}
		}
		if !bytes.Equal(tile[:length], expected[offset:min(len(expected), offset+tileSize)]) {
			return value, fmt.Errorf("%w: the %d bytes at offset %d differ from those of value %d", errInvalidContent, length, offset, value)
		}
	}
	return value, nil
}
