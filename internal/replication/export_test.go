package replication

// The external tests replace the handlers of these methods.
var (
	FetchMethod   = fetchMethod
	ConfirmMethod = confirmMethod
)
