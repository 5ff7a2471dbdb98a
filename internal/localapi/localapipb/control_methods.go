package localapipb

// The methods of checkouts, quotas, purge and the audit log.
var (
	PlanPurgeMethod = NewBulkMethod(853, "PlanPurge") // PurgeRequest -> purgepb.Report
	PurgeMethod     = NewBulkMethod(854, "Purge")     // PurgeRequest -> purgepb.Report
	ListAuditMethod = NewBulkMethod(855, "ListAudit") // Empty -> AuditLog

	CheckOutMethod      = NewBulkMethod(856, "CheckOut")      // CheckoutRequest -> CheckoutList
	CheckInMethod       = NewBulkMethod(857, "CheckIn")       // CheckoutRequest -> CheckoutList
	ListCheckoutsMethod = NewBulkMethod(858, "ListCheckouts") // CheckoutRequest -> CheckoutList

	SetQuotaMethod     = NewMethod(859, "SetQuota")         // QuotaRequest -> quotapb.QuotaStatus
	RemoveQuotaMethod  = NewMethod(860, "RemoveQuota")      // QuotaRequest -> Empty
	ListQuotasMethod   = NewBulkMethod(861, "ListQuotas")   // Empty -> quotapb.QuotaList
	GetDiskUsageMethod = NewBulkMethod(862, "GetDiskUsage") // DiskUsageRequest -> quotapb.DiskUsage
)
