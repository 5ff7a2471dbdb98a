package localapipb

// The methods of garbage collection and checking.
var (
	CollectGarbageMethod    = NewMethod(850, "CollectGarbage")    // CollectGarbageRequest -> gcpb.Report
	GetLastCollectionMethod = NewMethod(851, "GetLastCollection") // Empty -> gcpb.Report
	CheckMethod             = NewBulkMethod(852, "Check")         // CheckRequest -> fsckpb.Report
)
