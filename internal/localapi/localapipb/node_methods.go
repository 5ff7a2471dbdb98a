package localapipb

// The methods on the peer itself.
var (
	GetStatusMethod     = NewBulkMethod(870, "GetStatus") // Empty -> StatusResponse
	DrainMethod         = NewMethod(871, "Drain")         // Empty -> Empty
	GetStoreUsageMethod = NewMethod(872, "GetStoreUsage") // Empty -> StoreUsage
	CreateBucketsMethod = NewMethod(873, "CreateBuckets") // Empty -> Empty
	AcceptLossMethod    = NewMethod(874, "AcceptLoss")    // Empty -> Empty
)
