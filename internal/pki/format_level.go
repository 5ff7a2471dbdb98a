package pki

import "fmt"

// MaxFormatLevel is the highest format level of a cluster that this release can join.
const MaxFormatLevel = 6

// GetFormatLevel returns the cluster's format level, as far as this node knows it. It never falls.
func (c *Credentials) GetFormatLevel() uint32 { return max(c.formatLevel.Load(), 1) }

// RaiseFormatLevel records level, if it is higher than the known one.
func (c *Credentials) RaiseFormatLevel(level uint32) (hasChanged bool) {
	for known := c.formatLevel.Load(); level > max(known, 1); known = c.formatLevel.Load() {
		if c.formatLevel.CompareAndSwap(known, level) {
			return true
		}
	}
	return false
}

// getRevokedKeysFile returns a file whose PEM block type states formatLevel. Every release checks that type at its
// start, so none that is too old for the cluster can run with the node's credentials.
func getRevokedKeysFile(formatLevel uint32) pemFile {
	file := pemFile{"revoked.keys", "PUMALO REVOKED KEYS"}
	if formatLevel > 1 {
		file.blockType += fmt.Sprintf(" AT FORMAT LEVEL %d", formatLevel)
	}
	return file
}

func readRevokedKeys(directory string) (keys []byte, formatLevel uint32, err error) {
	for formatLevel = 1; formatLevel <= MaxFormatLevel; formatLevel++ {
		if keys, err = getRevokedKeysFile(formatLevel).read(directory); err == nil {
			break
		}
	}
	return keys, formatLevel, err
}
