package quota

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/quota/quotapb"
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	// capacityTimeout limits each step of statfs that needs the ring or the accountant.
	capacityTimeout = 2 * time.Second
	// A peer asks for a quota's usage once in usageLifetime, or in failedQueryLifetime while the accountant does not answer.
	usageLifetime       = time.Second
	failedQueryLifetime = 10 * time.Second
)

// usageCache has the accountant's recent answers.
type usageCache struct {
	queries singleflight.Group
	answers sync.Map // recentUsage by directory
}

type recentUsage struct {
	usedBytes  int64
	isAnswered bool
	expiryTime time.Time
}

// GetCapacity returns the limit and the free bytes of the quota, at or above directory, that has the fewest free bytes.
// hasQuota is false if there is none, or if that is unknown during an outage.
func (s *Service) GetCapacity(ctx context.Context, credentials *namespace.Credentials, directory id.Identity,
) (limitBytes, freeBytes int64, hasQuota bool) {
	readContext, cancel := context.WithTimeout(ctx, capacityTimeout)
	defer cancel()
	quotas, err := s.Namespace.Policy.ListQuotasAbove(readContext, directory)
	if err != nil {
		return 0, 0, false
	}
	// The caller has passed through the ancestors, but statfs needs no permission on the directory itself.
	if quotas[directory] != nil && !credentials.IsRoot() && s.checkSearchable(readContext, credentials, directory) != nil {
		delete(quotas, directory)
	}
	for identity, quota := range quotas {
		usedBytes := quota.UsedBytes // It may lag by a quarter of what remains.
		if recent := s.getRecentUsage(identity); recent.isAnswered {
			usedBytes = recent.usedBytes
		}
		free := max(quota.LimitBytes-usedBytes, 0)
		if !hasQuota || free < freeBytes || free == freeBytes && quota.LimitBytes < limitBytes {
			limitBytes, freeBytes, hasQuota = quota.LimitBytes, free, true
		}
	}
	return limitBytes, freeBytes, hasQuota
}

func (s *Service) checkSearchable(ctx context.Context, credentials *namespace.Credentials, directory id.Identity) error {
	return s.Namespace.Tree.Read(ctx, func(snapshot *tree.Snapshot) error {
		node, err := snapshot.Load(ctx, directory)
		if err != nil {
			return err
		}
		return credentials.CheckDirectory(node, namespace.AccessExecute)
	})
}

// getRecentUsage takes at most capacityTimeout. Concurrent calls share one query.
func (s *Service) getRecentUsage(directory id.Identity) recentUsage {
	if !s.ring.KnowsLeader() {
		return recentUsage{} // Finding the accountant needs the ring, and the usage does not change.
	}
	result, _, _ := s.recentUsages.queries.Do(string(directory[:]), func() (any, error) {
		if cached, isCached := s.recentUsages.answers.Load(directory); isCached && time.Now().Before(cached.(recentUsage).expiryTime) {
			return cached, nil
		}
		ctx, cancel := context.WithTimeout(s.lifetime, capacityTimeout)
		defer cancel()
		answer, err := s.sendQuery(ctx, &quotapb.Query{Directories: [][]byte{directory[:]}})
		recent := recentUsage{expiryTime: time.Now().Add(usageLifetime)}
		if err != nil {
			recent.expiryTime = time.Now().Add(failedQueryLifetime)
		} else if answer.CountUnixNano != 0 {
			recent.usedBytes, recent.isAnswered = sumUsage(answer.Directories[0]), true
		}
		s.recentUsages.answers.Store(directory, recent)
		return recent, nil
	})
	return result.(recentUsage)
}
