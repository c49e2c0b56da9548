package clustermap

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
)

const (
	// Short, because a member that loses quorum reports that only at the end of a poll.
	pollWaitMs     = 2000
	recordPageSize = 10_000
	epochPageSize  = 1000
)

// WatchEpochs calls handleEpoch once, in order, for each epoch from query.Since that the query's filters select, with
// its changes. It outlasts outages. It returns the error of ctx or of handleEpoch, ErrNotFound if the next epoch is
// trimmed, or ErrRefused.
func (client *Client) WatchEpochs(ctx context.Context, query ListEpochsQuery, handleEpoch func(Epoch) error) error {
	if query.Since == nil || query.Cursor != nil {
		return errors.New("WatchEpochs needs query.Since, and takes no query.Cursor")
	}
	for {
		epochs, err := client.pollEpochs(ctx, &query)
		if err != nil {
			return err
		}
		for _, epoch := range epochs {
			if err := handleEpoch(epoch); err != nil {
				return err
			}
		}
	}
}

// pollEpochs advances query.Since past the epochs that it has examined.
func (client *Client) pollEpochs(ctx context.Context, query *ListEpochsQuery) ([]Epoch, error) {
	query.Changes, query.WaitMs, query.Limit = Pointer(true), Pointer[int64](pollWaitMs), Pointer[int64](epochPageSize)
	page, err := readUntilAvailable[ListEpochsResponse](ctx, client, "/v1/epochs", query)
	if err != nil {
		return nil, err
	}
	if page.NextCursor != nil {
		since, err := strconv.ParseInt(*page.NextCursor, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("invalid next_cursor: %w", err)
		}
		query.Since = &since
	}
	return page.Items, nil
}

func readUntilAvailable[Value any](ctx context.Context, client *Client, path string, query any) (*Value, error) {
	for {
		// With a timeout of its own, an attempt that hangs on every member is started again.
		request := makeReadRequest(path, query)
		request.hasDefaultTimeout = true
		value, err := exchangeJSON[Value](ctx, client, request, nil)
		if !errors.Is(err, ErrUnavailable) {
			return value, err
		}
		if !sleep(ctx, maxRetryDelay) {
			return nil, ctx.Err()
		}
	}
}

// Collection selects the records of a ListAndWatch.
type Collection[Item any] struct {
	path, kind string
	prefix     *string
	getName    func(Item) string
	// renamePools is nil if an item names no pool. newNames is keyed by the old name.
	renamePools func(item *Item, newNames map[string]string)
}

// SelectClients selects the clients whose names start with prefix.
func SelectClients(prefix string) Collection[ClientItem] {
	collection := Collection[ClientItem]{"/v1/clients", "client", nil, func(item ClientItem) string { return item.Name }, renameClientPools}
	if prefix != "" {
		collection.prefix = &prefix
	}
	return collection
}

// SelectDaemons selects all daemons. The name of each is its decimal id.
func SelectDaemons() Collection[Daemon] {
	return Collection[Daemon]{"/v1/daemons", "daemon", nil, func(item Daemon) string { return fmt.Sprint(item.ID) }, nil}
}

// Update brings a copy of a collection to Epoch.
type Update[Item any] struct {
	Epoch int64
	// IsComplete means that Items replaces the copy.
	IsComplete bool
	// Items is keyed by name. A nil item is deleted.
	Items map[string]*Item
}

// ListAndWatch calls handleUpdate with the whole collection as of one epoch, and then with the changes of each later
// epoch. If it falls so far behind that the next epoch is trimmed, as after a restore, it delivers the whole collection
// again. Epochs never decrease. It returns the error of ctx or of handleUpdate, or ErrRefused.
func ListAndWatch[Item any](
	ctx context.Context, client *Client, collection Collection[Item], handleUpdate func(Update[Item]) error,
) error {
	watch := collectionWatch[Item]{Collection: collection, client: client}
	for {
		updates, err := watch.readUpdates(ctx)
		if errors.Is(err, ErrNotFound) && watch.query.Since != nil {
			watch.query.Since = nil
			continue
		}
		if err != nil {
			return err
		}
		for _, update := range updates {
			if err := handleUpdate(update); err != nil {
				return err
			}
		}
	}
}

type recordPage struct {
	Epoch      int64             `json:"epoch"`
	NextCursor *string           `json:"next_cursor"`
	Items      []json.RawMessage `json:"items"`
}

type collectionWatch[Item any] struct {
	Collection[Item]
	client *Client
	// query.Since is nil until the collection is listed.
	query ListEpochsQuery
	// itemEpochs has the epoch as of which each item of the list names pools, until the list is delivered.
	itemEpochs map[string]int64
}

func (watch *collectionWatch[Item]) readUpdates(ctx context.Context) ([]Update[Item], error) {
	if watch.query.Since != nil {
		return watch.pollUpdates(ctx)
	}
	list, err := watch.listItems(ctx)
	if err != nil {
		return nil, err
	}
	// Each page has its own epoch, so the changes from the first page's to the last page's make the list consistent.
	var laterUpdates []Update[Item]
	firstEpoch := *watch.query.Since - 1
	for *watch.query.Since <= list.Epoch {
		updates, err := watch.pollUpdates(ctx)
		if err != nil {
			return nil, err
		}
		for _, update := range updates {
			if update.Epoch > list.Epoch {
				laterUpdates = append(laterUpdates, update)
				continue
			}
			for name, item := range update.Items {
				watch.itemEpochs[name] = update.Epoch
				if list.Items[name] = item; item == nil {
					delete(list.Items, name)
				}
			}
		}
	}
	if err := watch.updatePoolNames(ctx, list, firstEpoch); err != nil {
		return nil, err
	}
	watch.itemEpochs = nil
	return append([]Update[Item]{list}, laterUpdates...), nil
}

// listItems returns the epoch of the last page, and starts the query after that of the first.
func (watch *collectionWatch[Item]) listItems(ctx context.Context) (Update[Item], error) {
	list := Update[Item]{IsComplete: true, Items: map[string]*Item{}}
	watch.itemEpochs = map[string]int64{}
	// Linearizable, so that no page precedes an earlier page or a delivered update.
	query := ListClientsQuery{Prefix: watch.prefix, Limit: Pointer[int64](recordPageSize), Consistency: Pointer("linearizable")}
	for {
		page, err := readUntilAvailable[recordPage](ctx, watch.client, watch.path, query)
		if err != nil {
			return list, err
		}
		if query.Cursor == nil {
			watch.query = ListEpochsQuery{Since: Pointer(page.Epoch + 1), Kind: &watch.kind, Prefix: watch.prefix}
		}
		for _, data := range page.Items {
			item, err := watch.decodeItem(data)
			if err != nil {
				return list, err
			}
			name := watch.getName(*item)
			list.Items[name], watch.itemEpochs[name] = item, page.Epoch
		}
		if list.Epoch, query.Cursor = page.Epoch, page.NextCursor; query.Cursor == nil {
			return list, nil
		}
	}
}

func (watch *collectionWatch[Item]) pollUpdates(ctx context.Context) ([]Update[Item], error) {
	epochs, err := watch.client.pollEpochs(ctx, &watch.query)
	var updates []Update[Item]
	for _, epoch := range epochs {
		update := Update[Item]{Epoch: epoch.Epoch, Items: map[string]*Item{}}
		for _, change := range epoch.Changes {
			if update.Items[*change.Name] = nil; change.Operation == "put" {
				if update.Items[*change.Name], err = watch.decodeItem(change.Item); err != nil {
					return nil, err
				}
			}
		}
		if len(update.Items) > 0 {
			updates = append(updates, update)
		}
	}
	return updates, err
}

// decodeItem fails for a record that the member could not decode, which would otherwise read as an empty item.
func (watch *collectionWatch[Item]) decodeItem(data []byte) (*Item, error) {
	var marker struct {
		Undecodable bool `json:"undecodable"`
	}
	if json.Unmarshal(data, &marker) == nil && marker.Undecodable {
		return nil, fmt.Errorf("the member cannot decode a record of the kind %s: %s", watch.kind, data)
	}
	return decodeJSON[Item](data)
}
