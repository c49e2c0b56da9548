package clustermap

import (
	"context"
	"encoding/json"
	"fmt"
)

// updatePoolNames makes each item of list name pools as list.Epoch does. A pool's rename is no change of an item, so
// the changes since firstEpoch do not have it.
func (watch *collectionWatch[Item]) updatePoolNames(ctx context.Context, list Update[Item], firstEpoch int64) error {
	query := ListEpochsQuery{Since: Pointer(firstEpoch + 1), Kind: Pointer("pool"), PreviousItems: Pointer(true)}
	for watch.renamePools != nil && *query.Since <= list.Epoch {
		epochs, err := watch.client.pollEpochs(ctx, &query)
		if err != nil {
			return err
		}
		for _, epoch := range epochs {
			newNames, err := listNewPoolNames(epoch)
			if err != nil {
				return err
			}
			if epoch.Epoch > list.Epoch || len(newNames) == 0 {
				continue
			}
			for name, item := range list.Items {
				if watch.itemEpochs[name] < epoch.Epoch {
					watch.renamePools(item, newNames)
				}
			}
		}
	}
	return nil
}

// listNewPoolNames is keyed by the name before epoch. The name of a deleted pool is "#ID".
func listNewPoolNames(epoch Epoch) (map[string]string, error) {
	newNames := map[string]string{}
	for _, change := range epoch.Changes {
		var previous, current *Pool
		if err := json.Unmarshal(change.PreviousItem, &previous); err != nil {
			return nil, fmt.Errorf("cannot decode previous_item of %s in epoch %d: %w", change.Key, epoch.Epoch, err)
		}
		if err := json.Unmarshal(change.Item, &current); err != nil {
			return nil, fmt.Errorf("cannot decode item of %s in epoch %d: %w", change.Key, epoch.Epoch, err)
		}
		if previous != nil && current == nil {
			newNames[previous.Name] = fmt.Sprintf("#%d", previous.ID)
		} else if previous != nil && previous.Name != current.Name {
			newNames[previous.Name] = current.Name
		}
	}
	return newNames, nil
}

func renameClientPools(item *ClientItem, newNames map[string]string) {
	pools := make(map[string]Access, len(item.Pools))
	for name, access := range item.Pools {
		pools[findNonempty(newNames[name], name)] = access
	}
	item.Pools = pools
	for index, grant := range item.Namespaces {
		item.Namespaces[index].Pool = findNonempty(newNames[grant.Pool], grant.Pool)
	}
}
