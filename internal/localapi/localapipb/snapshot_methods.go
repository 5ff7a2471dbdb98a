package localapipb

// OpenSnapshotMethod takes an OpenSnapshotRequest, and returns a Stream.
var OpenSnapshotMethod = NewMethod(843, "OpenSnapshot")
