package service

import (
	"context"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pointer"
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

// ListCatalogs returns the record of each destination that this cluster has written to or restored from.
func ListCatalogs(ctx context.Context, ring pointer.Ring) ([]*backuppb.Catalog, error) {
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
