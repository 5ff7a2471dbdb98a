package blockcache

import "context"

// Clear empties both tiers, and returns once their files are removed.
func (c *Cache) Clear(ctx context.Context) error {
	c.memory.clear()
	return c.disk.runOnWriter(ctx, func() {
		for victim, exists := c.disk.forgetOldestSegment(); exists; victim, exists = c.disk.forgetOldestSegment() {
			c.disk.removeSegmentFiles(victim)
		}
		c.disk.closeSegment()
		c.memory.clear() // A disk hit may have filled it meanwhile.
	})
}

func (m *memoryTier) clear() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.entries.Clear()
	m.small, m.large = clockQueue{}, clockQueue{}
}
