package enrollment

import (
	"context"
	"encoding/hex"
	"strings"

	"github.com/pumalo/pumalo/internal/enrollment/enrollmentpb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/pointer"
)

// The cluster's format level says which stored formats its nodes may write. It rises once every enrolled node has
// reported that it reads them, and nodes that do not are refused from then on.
const (
	// FormatLevelPatches allows format version 2 of internal/version, and a parent directory in the root of a file.
	FormatLevelPatches = 2
	// FormatLevelWitnesses allows in-sync sets in the ring's log, which a leader of an earlier release would ignore.
	FormatLevelWitnesses = 2
	// FormatLevelSeals allows the seal of a stopped ring member, which an earlier release would start from without spending it.
	FormatLevelSeals = 3
	// FormatLevelControl allows checkouts, quotas and purges.
	FormatLevelControl = 2
	// FormatLevelLinks allows format version 4 of internal/version, in which a file records the directories of all its names.
	FormatLevelLinks = 3
	// FormatLevelChangeFeed allows the change feed's rows in the ring's state, and messages in the roots of versions.
	FormatLevelChangeFeed = 4
	// FormatLevelIndirectCopies lets a writer have one holder pass a large block on to the others.
	FormatLevelIndirectCopies = 4
	// FormatLevelDirectoryLogs lets the root of a directory carry a log of recent changes.
	FormatLevelDirectoryLogs = 4
	// FormatLevelNonces allows a nonce in the root of a version.
	FormatLevelNonces = 4
	// FormatLevelStoragelessPeers allows peers without storage, which a collection by an earlier release would not ask.
	FormatLevelStoragelessPeers = 5
	// FormatLevelACLs allows POSIX ACLs, whose mask an earlier release would take for the permissions of the group.
	FormatLevelACLs = 5
	// FormatLevelEncryption allows encrypted files on the disks of peers.
	FormatLevelEncryption = 6

	clusterLevelKey = "format/cluster"
	nodeLevelPrefix = "format/node/" // followed by the hexadecimal public key
)

func getNodeLevelKey(publicKey []byte) string { return nodeLevelPrefix + hex.EncodeToString(publicKey) }

// decodeLevel returns 1 for a record that does not exist.
func decodeLevel(record pointer.Record) (uint32, error) {
	var message enrollmentpb.FormatLevel
	if err := message.UnmarshalVT(record.Value); err != nil {
		return 0, errkind.Corrupt.Errorf("decode ring record %q: %w", record.Key, err)
	}
	return max(message.Level, 1), nil
}

func encodeLevel(level uint32) []byte {
	value, _ := (&enrollmentpb.FormatLevel{Level: level}).MarshalVT() // an integer always encodes
	return value
}

func checkNodeLevel(name string, nodeLevel, clusterLevel uint32) error {
	if nodeLevel < clusterLevel {
		return errkind.Unsupported.Errorf("node %q reads format level %d, and the cluster is at level %d: upgrade pumalo on it", name, nodeLevel, clusterLevel)
	}
	return nil
}

// planLevelWrites returns the writes that record the level of a node, given the records of the cluster's level and of
// the node's. There are none if an enrolled node's level is unchanged.
func planLevelWrites(node Node, isEnrolled bool, clusterRecord, nodeRecord pointer.Record) ([]pointer.RecordWrite, error) {
	clusterLevel, err := decodeLevel(clusterRecord)
	if err == nil {
		err = checkNodeLevel(node.Name, node.FormatLevel, clusterLevel)
	}
	if err != nil {
		return nil, err
	}
	if recordedLevel, err := decodeLevel(nodeRecord); err != nil || (isEnrolled && recordedLevel == node.FormatLevel) {
		return nil, err
	}
	writes := []pointer.RecordWrite{{Key: getNodeLevelKey(node.PublicKey), Value: encodeLevel(node.FormatLevel), ExpectedRevision: pointer.AnyRevision}}
	if node.FormatLevel < pki.MaxFormatLevel {
		// The new revision fails a concurrent raiseClusterLevel, which has not seen this node.
		writes = append(writes, pointer.RecordWrite{Key: clusterLevelKey, Value: encodeLevel(clusterLevel), ExpectedRevision: clusterRecord.Revision})
	}
	return writes, nil
}

// raiseClusterLevel raises the cluster's level to pki.MaxFormatLevel, unless enrolled nodes have a lower one. It
// returns the resulting level, and the names of those nodes.
func raiseClusterLevel(ctx context.Context, ring pointer.Ring) (level uint32, outdatedNames []string, err error) {
	records, err := ring.ReadRecords(ctx, []string{clusterLevelKey})
	if err != nil {
		return 0, nil, err
	}
	if level, err = decodeLevel(records[0]); err != nil || level >= pki.MaxFormatLevel {
		return level, nil, err
	}
	running, err := ListRunningStoragelessPeers(ctx, ring) // A departed one is refused if it returns with a lower level.
	if err != nil {
		return level, nil, err
	}
	nodes, err := ListNodes(ctx, ring, false)
	for _, peer := range running {
		nodes = append(nodes, Node{Name: peer.Name, FormatLevel: peer.FormatLevel})
	}
	for _, node := range nodes {
		if node.FormatLevel < pki.MaxFormatLevel {
			outdatedNames = append(outdatedNames, node.Name)
		}
	}
	if err != nil || len(outdatedNames) > 0 {
		return level, outdatedNames, err
	}
	_, err = ring.Commit(ctx, &pointer.Transaction{RecordWrites: []pointer.RecordWrite{
		{Key: clusterLevelKey, Value: encodeLevel(pki.MaxFormatLevel), ExpectedRevision: records[0].Revision}}})
	if err != nil {
		return level, nil, err
	}
	return pki.MaxFormatLevel, nil, nil
}

// RequireFormatLevel fails unless the cluster has requiredLevel, or can rise to it now.
func RequireFormatLevel(ctx context.Context, ring pointer.Ring, requiredLevel uint32) error {
	level, outdatedNames, err := raiseClusterLevel(ctx, ring)
	if err == nil && level < requiredLevel {
		return errkind.Unsupported.Errorf("the cluster is at format level %d, and this needs level %d; upgrade or revoke these nodes: %s",
			level, requiredLevel, strings.Join(outdatedNames, ", "))
	}
	return err
}

// loadNodeLevels sets the FormatLevel of each of nodes.
func loadNodeLevels(ctx context.Context, ring pointer.Ring, nodes []Node) error {
	records, err := ring.ListRecords(ctx, nodeLevelPrefix, false)
	recordsByKey := map[string]pointer.Record{}
	for _, record := range records {
		recordsByKey[record.Key] = record
	}
	for index := 0; index < len(nodes) && err == nil; index++ {
		nodes[index].FormatLevel, err = decodeLevel(recordsByKey[getNodeLevelKey(nodes[index].PublicKey)])
	}
	return err
}

// FetchFormatLevel learns the cluster's level now, instead of at the next check-in.
func (i *Identity) FetchFormatLevel(ctx context.Context, ring pointer.Ring) error {
	level, err := ReadFormatLevel(ctx, ring)
	i.raiseFormatLevel(level)
	return err
}

// ReadFormatLevel returns the cluster's level.
func ReadFormatLevel(ctx context.Context, ring pointer.Ring) (uint32, error) {
	records, err := ring.ReadRecords(ctx, []string{clusterLevelKey})
	if err != nil {
		return 0, err
	}
	return decodeLevel(records[0])
}
