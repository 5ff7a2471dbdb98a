package service

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/health"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/purge/purgepb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// The ring has one record for each destination, from which status and purge learn of its backups. See docs/formats/records.md.
const (
	catalogKeyPrefix     = "backup/"
	catalogFormatVersion = 1
	// maxCatalogEntries bounds a record. The newest entries stay.
	maxCatalogEntries = 1000
)

// PutCatalog replaces the record of a destination. Without MayCreate, it does nothing for a destination without one.
func (s *Service) PutCatalog(ctx context.Context, request *backuppb.PutCatalogRequest) error {
	catalog := request.GetCatalog()
	if catalog.GetId() == "" {
		return errkind.Invalid.Errorf("the request names no destination")
	}
	key := catalogKeyPrefix + catalog.Id
	if records, err := s.tree.Ring.ReadRecords(ctx, []string{key}); err != nil || records[0].Revision == 0 && !request.MayCreate {
		return err
	}
	catalog.FormatVersion, catalog.Backups = catalogFormatVersion, catalog.Backups[max(len(catalog.Backups)-maxCatalogEntries, 0):]
	value, err := catalog.MarshalVT()
	if err == nil {
		_, err = s.tree.CommitRecords(ctx, pointer.RecordWrite{Key: key, Value: value, ExpectedRevision: pointer.AnyRevision})
	}
	return err
}

// DescribeBackups sets the fields of report about backups, unless the ring does not answer.
func DescribeBackups(ctx context.Context, ring pointer.Ring, clusterID uint64, report *health.Report) {
	catalogs, err := listCatalogs(ctx, ring)
	report.AreBackupsKnown = err == nil
	for _, catalog := range catalogs {
		isListed := map[string]bool{}
		for _, entry := range slices.Backward(catalog.Backups) {
			newest := health.Backup{Destination: string(catalog.Destination), ID: entry.Id, Path: string(entry.Path), Time: time.Unix(0, entry.UnixNano)}
			if entry.ClusterId != clusterID || entry.IsIncomplete || isListed[newest.Path] {
				continue
			}
			if report.Backups, isListed[newest.Path] = append(report.Backups, newest), true; newest.Path == "/" && newest.Time.After(report.LastBackupTime) {
				report.LastBackupTime = newest.Time
			}
		}
	}
	slices.SortFunc(report.Backups, func(a, b health.Backup) int { return b.Time.Compare(a.Time) })
}

// ListDestinations returns all known backups. Any may have a purged file, which can have been elsewhere before the retention period.
func (s *Service) ListDestinations(ctx context.Context) ([]*purgepb.BackupDestination, error) {
	ctx, cancel := context.WithTimeout(ctx, namespace.DefaultTimeout)
	defer cancel()
	catalogs, err := listCatalogs(ctx, s.tree.Ring)
	return sliceutil.Map(catalogs, func(catalog *backuppb.Catalog) *purgepb.BackupDestination {
		return &purgepb.BackupDestination{Name: catalog.Destination, BackupIds: sliceutil.Map(catalog.Backups, (*backuppb.CatalogEntry).GetId)}
	}), err
}

// listCatalogs returns the record of each destination that this cluster has written to or restored from.
func listCatalogs(ctx context.Context, ring pointer.Ring) ([]*backuppb.Catalog, error) {
	records, err := ring.ListRecords(ctx, catalogKeyPrefix, false)
	if err != nil {
		return nil, err
	}
	catalogs := make([]*backuppb.Catalog, len(records))
	for index, record := range records {
		catalogs[index] = &backuppb.Catalog{}
		if err := catalogs[index].UnmarshalVT(record.Value); err != nil {
			return nil, errkind.Corrupt.Errorf("decode ring record %q: %w", record.Key, err)
		}
		if err := record.CheckFormatVersion(int(catalogs[index].FormatVersion), catalogFormatVersion); err != nil {
			return nil, err
		}
	}
	return catalogs, nil
}
