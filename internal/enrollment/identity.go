package enrollment

import (
	"crypto/x509"
	"log/slog"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/pki"
)

// RenewalThreshold is the remaining validity below which a certificate is renewed. A machine may stay switched off
// for this long without having to enroll again.
const RenewalThreshold = pki.CertificateLifetime - 30*24*time.Hour

// Identity is a running node's credentials, with what is needed to apply a change to them.
type Identity struct {
	Credentials *pki.Credentials
	Directory   string
	// CloseConnections is rpc.Endpoint.CloseConnections.
	CloseConnections func(check func(*x509.Certificate) error)
	Logger           *slog.Logger
	// OnEncryptionRequired, if not nil, is called when the node learns that setting. It must not block.
	OnEncryptionRequired func()

	saveMutex sync.Mutex
	isDirty   bool // the credentials have changes that are not on disk
}

// update applies revocations and an optional renewed certificate. Both take effect even if they cannot be saved.
func (i *Identity) update(revokedKeys [][]byte, certificate []byte) {
	hasChanged := i.Credentials.AddRevokedKeys(revokedKeys)
	// This also runs without a new key, for a connection whose handshake overlapped the previous call.
	if len(revokedKeys) > 0 {
		i.CloseConnections(i.Credentials.CheckRevocation)
	}
	// A member whose clock is far behind issues a certificate that expires sooner than the current one.
	if renewed, err := x509.ParseCertificate(certificate); err == nil && renewed.NotAfter.After(i.Credentials.GetExpiry()) {
		if err := i.Credentials.SetCertificate(certificate); err != nil {
			i.Logger.Error("cannot install the renewed certificate", "error", err)
		} else {
			hasChanged = true
			i.Logger.Info("renewed the certificate", "expiry", renewed.NotAfter)
		}
	}
	i.saveCredentials(hasChanged)
}

// raiseFormatLevel applies the cluster's format level, as a ring member reports it.
func (i *Identity) raiseFormatLevel(level uint32) {
	if i.Credentials.RaiseFormatLevel(level) {
		i.Logger.Info("the cluster's format level has risen", "format_level", level)
		i.saveCredentials(true)
	}
}

// RequireEncryption applies the cluster's setting.
func (i *Identity) RequireEncryption() {
	if !i.Credentials.RequireEncryption() {
		return
	}
	i.Logger.Info("the cluster has enabled encryption")
	if i.saveCredentials(true); i.OnEncryptionRequired != nil {
		i.OnEncryptionRequired()
	}
}

// saveCredentials also repeats a save that failed.
func (i *Identity) saveCredentials(hasChanged bool) {
	i.saveMutex.Lock()
	defer i.saveMutex.Unlock()
	if i.isDirty || hasChanged {
		err := i.Credentials.Save(i.Directory)
		if i.isDirty = err != nil; i.isDirty {
			i.Logger.Error("cannot save the credentials", "directory", i.Directory, "error", err)
		}
	}
}
