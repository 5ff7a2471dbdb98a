package blockcache

import "github.com/pumalo/pumalo/internal/id"

// DiskCapacity is what the disk tier can hold at one time.
type DiskCapacity struct {
	// ConfiguredBytes is Config.DiskBytes. ByteCount is less by one segment, the unit of eviction, and by what the file system lacks.
	ConfiguredBytes, ByteCount, BlockCount int64
	IsLimitedByFreeSpace                   bool
}

// GetDiskCapacity returns the limits that eviction applies now.
func (c *Cache) GetDiskCapacity() DiskCapacity {
	d := c.disk
	byteLimit := d.getByteLimit()
	return DiskCapacity{ConfiguredBytes: d.config.DiskBytes, ByteCount: max(byteLimit-d.getSegmentSizeLimit(), 0),
		BlockCount: d.getBlockLimit(), IsLimitedByFreeSpace: byteLimit < d.config.DiskBytes}
}

// IsOnDisk reports, without I/O, whether the disk tier or its queue has the whole block.
func (c *Cache) IsOnDisk(hash id.Hash) bool { return c.disk.contains(hash) }

func (d *diskTier) getByteLimit() int64 {
	usage, err := d.config.FS.GetDiskUsage(d.config.Directory)
	if err != nil {
		return d.config.DiskBytes
	}
	return min(d.config.DiskBytes, d.getSize()+int64(usage.AvailBytes)-int64(min(usage.TotalBytes/10, 20<<30)))
}

func (d *diskTier) getBlockLimit() int64 {
	return max(d.config.DiskBytes/diskBytesPerBlock, minBlockLimit)
}
