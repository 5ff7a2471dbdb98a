package localapipb

// OpenCopyMethod takes a CopyRequest, and returns a Stream.
var OpenCopyMethod = NewMethod(840, "OpenCopy")
