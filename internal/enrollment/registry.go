// Package enrollment manages which machines belong to a cluster: it enrolls them with tokens, renews their
// certificates, distributes revocations and the format level, and tells a starting peer where to find the overlay.
//
// The ring records each node's name and key. Every ring member runs a Server, and every peer an Agent that checks in
// with one member. A check-in needs no ring majority.
package enrollment

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/enrollment/enrollmentpb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	enrolledPrefix = "enrolled/" // followed by the node's name
	revokedPrefix  = "revoked/"  // followed by the hexadecimal public key

	// revokedNamePrefix and a name make the key of a record that also revokes the keys which a restore has made the ring
	// forget. It applies only until the next restore, whose backup may precede a new enrollment under that name.
	revokedNamePrefix = "revoked-name/"
)

// Node is an enrolled or revoked node.
type Node struct {
	Name      string
	Role      rpc.Role
	PublicKey []byte
	IsRevoked bool
	Time      time.Time // of the enrollment, or of the revocation
	// FormatLevel is the highest that an enrolled node reads.
	FormatLevel uint32
	// Expiry is that of the certificate of a peer without storage, and zero for any other node.
	Expiry time.Time
}

func encodeNode(node Node) []byte {
	message := &enrollmentpb.Enrollment{Name: node.Name, Role: uint32(node.Role), PublicKey: node.PublicKey}
	if !node.Expiry.IsZero() {
		message.ExpiryUnixSeconds = node.Expiry.Unix()
	}
	value, _ := message.MarshalVT() // generated marshalers do not fail
	return value
}

// isRecordOf reports whether record enrolls the key and role of node.
func isRecordOf(record pointer.Record, node Node) bool {
	recorded, err := decodeNode(record, false)
	return err == nil && recorded.Role == node.Role && bytes.Equal(recorded.PublicKey, node.PublicKey)
}

func decodeNode(record pointer.Record, isRevoked bool) (Node, error) {
	var message enrollmentpb.Enrollment
	if err := message.UnmarshalVT(record.Value); err != nil {
		return Node{}, errkind.Corrupt.Errorf("decode ring record %q: %w", record.Key, err)
	}
	node := Node{Name: message.Name, Role: rpc.Role(message.Role), PublicKey: message.PublicKey, IsRevoked: isRevoked, Time: record.Time}
	if message.ExpiryUnixSeconds != 0 {
		node.Expiry = time.Unix(message.ExpiryUnixSeconds, 0)
	}
	return node, nil
}

func getRevocationKey(publicKey []byte) string { return revokedPrefix + hex.EncodeToString(publicKey) }

// CheckNameIsUnused fails if hasRecord, which reads a backup, finds an enrollment of name. Its key could not be revoked beside
// a ring member of that name.
func CheckNameIsUnused(name string, hasRecord func(key string) bool) error {
	if hasRecord(enrolledPrefix+name) || hasRecord(storagelessPrefix+name) {
		return errkind.Exists.Errorf("node name %q is enrolled with another key in the backup: choose another with --name", name)
	}
	return nil
}

// registerNode binds the name of node to its key, and records its format level. Repeating it is harmless; any other
// use of the name is refused. Without hasToken, it revokes an unknown key whose name was revoked since the last restore.
// A peer that has gained or lost its storage gives up its former record.
func registerNode(ctx context.Context, ring pointer.Ring, node Node, hasToken bool) error {
	ownKey, formerKey, isStorageless := enrolledPrefix+node.Name, storagelessPrefix+node.Name, !node.Expiry.IsZero()
	if isStorageless {
		ownKey, formerKey = formerKey, ownKey
	}
	for {
		records, err := ring.ReadRecords(ctx, []string{ownKey, getRevocationKey(node.PublicKey), clusterLevelKey, getNodeLevelKey(node.PublicKey),
			revokedNamePrefix + node.Name, formerKey})
		if err != nil {
			return err
		}
		own, revokedName, former := records[0], records[4], records[5]
		isEnrolled, wasEnrolled := isRecordOf(own, node), isRecordOf(former, node)
		switch {
		case records[1].Revision != 0:
			return errkind.AccessDenied.Errorf("the key of node %q has been revoked: delete its credentials directory to enroll with a new key", node.Name)
		case !isEnrolled && !wasEnrolled && !hasToken && revokedName.Revision > ring.GetRestoredIndex():
			_, err = ring.Commit(ctx, &pointer.Transaction{RecordWrites: []pointer.RecordWrite{{Key: getRevocationKey(node.PublicKey), Value: encodeNode(node)}}})
			return err
		case own.Revision != 0 && !isEnrolled, former.Revision != 0 && !wasEnrolled:
			return errkind.Exists.Errorf("node name %q is enrolled with another key: choose another name, or release it with `pumalo ring revoke %[1]s`", node.Name)
		case wasEnrolled && isStorageless && hasToken:
			return errkind.Exists.Errorf("peer %q is enrolled with storage: run `pumalo peer drain`, and restart it with `storage = false` under [peer]", node.Name)
		}
		var writes []pointer.RecordWrite
		if isStorageless {
			writes = planStoragelessWrites(node, own)
		} else if writes, err = planLevelWrites(node, isEnrolled, records[2], records[3]); len(writes) > 0 && !isEnrolled {
			writes = append(writes, pointer.RecordWrite{Key: ownKey, Value: encodeNode(node)})
		}
		if len(writes) == 0 {
			return err
		}
		if wasEnrolled {
			writes = append(writes, planRemoval(node, former)...)
		} else if !isEnrolled {
			writes = append(writes, pointer.RecordWrite{Action: pointer.CheckRecord, Key: formerKey},
				pointer.RecordWrite{Action: pointer.CheckRecord, Key: revokedName.Key, ExpectedRevision: revokedName.Revision})
		}
		_, err = ring.Commit(ctx, &pointer.Transaction{RecordWrites: append(writes, pointer.RecordWrite{Action: pointer.CheckRecord, Key: getRevocationKey(node.PublicKey)})})
		if !errors.Is(err, errkind.Stale) {
			return err
		}
	}
}

// RevokeNode permanently revokes the key that is enrolled under name, and releases the name. In a restored ring it also
// revokes, at its next check-in, a key that was enrolled under name after the backup.
func RevokeNode(ctx context.Context, ring pointer.Ring, name string) error {
	for {
		records, err := ring.ReadRecords(ctx, []string{enrolledPrefix + name, storagelessPrefix + name})
		if err != nil {
			return err
		}
		if records[1].Revision != 0 {
			slices.Reverse(records)
		}
		isEnrolled, isRestored := records[0].Revision != 0, ring.GetRestoredIndex() != 0
		writes := []pointer.RecordWrite{{Action: pointer.CheckRecord, Key: records[0].Key}, {Action: pointer.CheckRecord, Key: records[1].Key}}
		if isEnrolled {
			node, err := decodeNode(records[0], false)
			if err != nil {
				return err
			}
			writes = planRevocation(node, records[0])
		} else if !isRestored {
			return errkind.NotFound.Errorf("no enrolled node is named %q", name)
		}
		if isRestored {
			writes = append(writes, pointer.RecordWrite{Key: revokedNamePrefix + name, ExpectedRevision: pointer.AnyRevision})
		}
		if _, err = ring.Commit(ctx, &pointer.Transaction{RecordWrites: writes}); err == nil && !isEnrolled {
			return checkNameWasEnrolled(ctx, ring, name)
		} else if !errors.Is(err, errkind.Stale) {
			return err
		}
	}
}

// checkNameWasEnrolled tells a name that a repeated revocation has released from one that may be mistyped.
func checkNameWasEnrolled(ctx context.Context, ring pointer.Ring, name string) error {
	revoked, err := listNodeRecords(ctx, ring, true)
	if err == nil && !slices.ContainsFunc(revoked, func(node Node) bool { return node.Name == name }) {
		return errkind.NotFound.Errorf("no enrolled node is named %q; one that enrolled after the ring's backup is revoked when it next connects", name)
	}
	return err
}

// planRevocation returns the writes that revoke node, whose enrollment is record.
func planRevocation(node Node, record pointer.Record) []pointer.RecordWrite {
	return append(planRemoval(node, record), pointer.RecordWrite{Key: getRevocationKey(node.PublicKey), Value: record.Value, ExpectedRevision: pointer.AnyRevision})
}

// planRemoval returns the writes that delete record, an enrollment of node, and the records that depend on it.
func planRemoval(node Node, record pointer.Record) []pointer.RecordWrite {
	dependentKeys := []string{getNodeLevelKey(node.PublicKey), lostPrefix + node.Name}
	if record.Key == storagelessPrefix+node.Name {
		dependentKeys = []string{presencePrefix + node.Name}
	}
	writes := []pointer.RecordWrite{{Action: pointer.DeleteRecord, Key: record.Key, ExpectedRevision: record.Revision}}
	for _, key := range dependentKeys {
		writes = append(writes, pointer.RecordWrite{Action: pointer.DeleteRecord, Key: key, ExpectedRevision: pointer.AnyRevision})
	}
	return writes
}

// repeatRevocations revokes those of knownKeys that listedKeys lacks and the ring has lost in a restore or recovery.
func repeatRevocations(ctx context.Context, ring pointer.Ring, knownKeys, listedKeys [][]byte) error {
	missingKeys := map[string]bool{}
	for _, key := range knownKeys {
		missingKeys[string(key)] = true
	}
	for _, key := range listedKeys {
		delete(missingKeys, string(key))
	}
	if len(missingKeys) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	revoked, err := listNodeRecords(ctx, ring, true)
	for _, node := range revoked {
		delete(missingKeys, string(node.PublicKey))
	}
	if err != nil || len(missingKeys) == 0 {
		return err
	}
	var writes []pointer.RecordWrite
	for _, prefix := range []string{enrolledPrefix, storagelessPrefix} {
		records, err := ring.ListRecords(ctx, prefix, false)
		if err != nil {
			return err
		}
		for _, record := range records {
			if node, _ := decodeNode(record, false); missingKeys[string(node.PublicKey)] {
				writes = append(writes, planRevocation(node, record)...)
				delete(missingKeys, string(node.PublicKey))
			}
		}
	}
	for key := range missingKeys { // These were enrolled after the backup, and registerNode may record them meanwhile.
		value, _ := (&enrollmentpb.Enrollment{PublicKey: []byte(key)}).MarshalVT() // generated marshalers do not fail
		writes = append(writes, pointer.RecordWrite{Key: getRevocationKey([]byte(key)), Value: value},
			pointer.RecordWrite{Action: pointer.CheckRecord, Key: getNodeLevelKey([]byte(key))})
	}
	_, err = ring.Commit(ctx, &pointer.Transaction{RecordWrites: writes})
	return err
}

// ListNodes returns the enrolled nodes other than the peers without storage in name order, or all revoked ones. It needs a
// ring majority.
func ListNodes(ctx context.Context, ring pointer.Ring, isRevoked bool) ([]Node, error) {
	nodes, err := listNodeRecords(ctx, ring, isRevoked)
	if err != nil || isRevoked {
		return nodes, err
	}
	return nodes, loadNodeLevels(ctx, ring, nodes)
}

// listNodeRecords is ListNodes without Node.FormatLevel.
func listNodeRecords(ctx context.Context, ring pointer.Ring, isRevoked bool) ([]Node, error) {
	if isRevoked {
		return listNodesWithPrefix(ctx, ring, revokedPrefix, true)
	}
	return listNodesWithPrefix(ctx, ring, enrolledPrefix, false)
}

func listNodesWithPrefix(ctx context.Context, ring pointer.Ring, prefix string, isRevoked bool) ([]Node, error) {
	records, err := ring.ListRecords(ctx, prefix, false)
	if err != nil {
		return nil, err
	}
	nodes := make([]Node, len(records))
	for index, record := range records {
		if nodes[index], err = decodeNode(record, isRevoked); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}
