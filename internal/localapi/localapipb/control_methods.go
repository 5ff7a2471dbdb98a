package localapipb

// The methods of checkouts, quotas, purge and the audit log.
var (
	PlanPurgeMethod = NewBulkMethod(853, "PlanPurge") // PurgeRequest -> purgepb.Report
	PurgeMethod     = NewBulkMethod(854, "Purge")     // PurgeRequest -> purgepb.Report
	ListAuditMethod = NewBulkMethod(855, "ListAudit") // Empty -> AuditLog
)
