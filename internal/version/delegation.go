package version

import (
	"encoding/binary"
	"math"
)

const maxAddressLength = 512

// Delegation names the one peer that may reserve unused names of a directory without a commit. Only release 0.2.0
// creates one. It is immutable.
type Delegation struct {
	Address string
	// Token is random for each delegation.
	Token uint64
	// IsRevoked ends new reservations. Earlier ones may remain.
	IsRevoked bool
}

// Equal compares two delegations, either of which may be nil.
func (d *Delegation) Equal(other *Delegation) bool {
	return d == other || (d != nil && other != nil && *d == *other)
}

// appendTo encodes d, unless it is nil:
//
//	address length | address | token | 1 if revoked, else 0                                   (uvarints)
func (d *Delegation) appendTo(buffer []byte) []byte {
	if d == nil {
		return buffer
	}
	buffer = binary.AppendUvarint(appendBytes(buffer, d.Address), d.Token)
	if d.IsRevoked {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

func (d *decoder) readDelegation() *Delegation {
	return &Delegation{
		Address: string(d.readBytes("delegation address length", maxAddressLength)), Token: d.readUvarint("delegation token", math.MaxUint64),
		IsRevoked: d.readUvarint("revocation flag", 1) == 1,
	}
}
