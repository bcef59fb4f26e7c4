package sharedtable

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/rendezvous"
	"lakemoor.example/crashcut/internal/job"
)

const (
	// shardCount is the number of workers that hold the entries of one partition. A batch costs one
	// request per shard, so sharding a batch over all workers would cost one request per key.
	shardCount = 4
	// lookUpTimeout is how long a unit waits for a shard before it treats the keys as missing.
	lookUpTimeout = time.Second
	// requestTimeout is longer, so that a slow first connection is completed for the next batch.
	requestTimeout = 3 * time.Second
	// A shard is skipped for backoffPeriod after a failure, and while it has maximumOverdueCount
	// unanswered look-ups.
	backoffPeriod       = 2 * time.Second
	maximumOverdueCount = 2
	maximumStoreCount   = 64
	maximumRequestBytes = 32 << 20
)

// batch is the wire form of a job.TableRequest.
type batch struct {
	StoredKeys   keyList   `json:"stored_keys"`
	StoredValues valueList `json:"stored_values"`
	Keys         keyList   `json:"keys"`
	DefaultValue []byte    `json:"default_value"`
}

var exchangeMethod = api.Method[batch, valueList]{Name: "table/exchange"}

// PathPrefix is the prefix of the URL paths that Node.NewHandler serves.
const PathPrefix = "/v1/table/"

// Node is one worker's shard of the table and its client of the other shards.
type Node struct {
	address    string
	memory     *Memory
	httpClient *http.Client
	// storeSlots bounds the stores in flight; more are dropped.
	storeSlots                      chan struct{}
	hits, misses, unanswered, drops prometheus.Counter

	mutex   sync.Mutex
	members []string
	health  map[string]*shardHealth
}

type shardHealth struct {
	failedAt     time.Time
	overdueCount int
}

// NewNode returns a node that other workers reach at address. registerer may be nil.
func NewNode(address string, maximumBytes int64, httpClient *http.Client, registerer prometheus.Registerer) *Node {
	factory, memory := promauto.With(registerer), NewMemory(maximumBytes)
	factory.NewCounterFunc(
		prometheus.CounterOpts{Name: "crashcut_table_inserted_keys_total", Help: "New keys stored in this worker's shard."},
		func() float64 {
			insertedCount, _ := memory.getCounts()
			return float64(insertedCount)
		},
	)
	factory.NewCounterFunc(
		prometheus.CounterOpts{Name: "crashcut_table_evicted_keys_total", Help: "Keys evicted from this worker's shard."},
		func() float64 {
			_, evictedCount := memory.getCounts()
			return float64(evictedCount)
		},
	)
	keys := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "crashcut_table_keys_total", Help: "Keys of this worker's shared table requests, by outcome."}, []string{"outcome"})
	return &Node{
		address: address, memory: memory, httpClient: httpClient, storeSlots: make(chan struct{}, maximumStoreCount),
		hits: keys.WithLabelValues("hit"), misses: keys.WithLabelValues("miss"),
		unanswered: keys.WithLabelValues("unanswered"), drops: keys.WithLabelValues("store_dropped"),
		members: []string{address}, health: map[string]*shardHealth{},
	}
}

// SetMembers sets the addresses of the live workers.
func (n *Node) SetMembers(addresses []string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(addresses) > 0 {
		n.members, n.health = addresses, map[string]*shardHealth{}
	}
}

// NewHandler returns the handler for PathPrefix that serves this node's shard.
func (n *Node) NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+exchangeMethod.GetPath(), exchangeMethod.NewHandler(func(ctx context.Context, request batch) (valueList, error) {
		if len(request.StoredKeys) != len(request.StoredValues) {
			return nil, api.NewError(api.Invalid, "the request stores %d keys and %d values", len(request.StoredKeys), len(request.StoredValues))
		}
		return n.serveBatch(ctx, request), nil
	}))
	return mux
}

func (n *Node) serveBatch(ctx context.Context, b batch) valueList {
	return n.memory.Exchange(ctx,
		job.TableRequest{StoredKeys: b.StoredKeys, StoredValues: b.StoredValues, Keys: b.Keys, DefaultValue: b.DefaultValue})
}

// OpenPartition returns the table of all units that use the same name, sharded over the current members.
func (n *Node) OpenPartition(name digest.Hash) job.Table {
	return &partition{node: n, name: name, getShards: sync.OnceValue(func() []string {
		n.mutex.Lock()
		members := n.members
		n.mutex.Unlock()
		return rendezvous.RankNodes(name, members)[:min(shardCount, len(members))]
	})}
}

// updateHealth calls update with the health of a shard, and reports whether the shard is usable.
func (n *Node) updateHealth(address string, update func(*shardHealth)) (isUsable bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	health := n.health[address]
	if health == nil {
		health = &shardHealth{}
		n.health[address] = health
	}
	update(health)
	return health.overdueCount < maximumOverdueCount && time.Since(health.failedAt) > backoffPeriod
}

func (n *Node) isUsable(address string) bool { return n.updateHealth(address, func(*shardHealth) {}) }

// callShard makes one request, whether or not its caller still waits, and records the outcome. It returns nil after a failure.
func (n *Node) callShard(address string, request batch) valueList {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	values, err := exchangeMethod.Call(ctx, n.httpClient, address, request)
	n.updateHealth(address, func(health *shardHealth) {
		if health.overdueCount = 0; err != nil {
			health.failedAt = time.Now()
		}
	})
	if err != nil {
		n.drops.Add(float64(len(request.StoredKeys)))
		return nil
	}
	return values
}

type partition struct {
	node      *Node
	name      digest.Hash
	getShards func() []string
}

// shardBatch is the part of a batch that one shard holds. Its keys include the partition's name, so
// that one job's submitted code cannot influence the entries of another.
type shardBatch struct {
	batch
	// indexes holds the position of each of Keys in the whole request.
	indexes []int
}

func (p *partition) splitRequest(request job.TableRequest) map[string]*shardBatch {
	shards := p.getShards()
	batches := make(map[string]*shardBatch, len(shards))
	selectBatch := func(key digest.Hash) (*shardBatch, digest.Hash) {
		for offset := range key {
			key[offset] ^= p.name[offset]
		}
		owner := rendezvous.SelectNode(key, shards)
		if batches[owner] == nil {
			batches[owner] = &shardBatch{batch: batch{DefaultValue: request.DefaultValue}}
		}
		return batches[owner], key
	}
	byteCount := 0
	for index, value := range request.StoredValues {
		if byteCount += len(value); byteCount > maximumRequestBytes {
			p.node.drops.Inc()
			continue
		}
		b, key := selectBatch(request.StoredKeys[index])
		b.StoredKeys, b.StoredValues = append(b.StoredKeys, key), append(b.StoredValues, value)
	}
	for index, key := range request.Keys {
		b, key := selectBatch(key)
		b.Keys, b.indexes = append(b.Keys, key), append(b.indexes, index)
	}
	return batches
}

// Exchange implements job.Table with at most one request per shard.
func (p *partition) Exchange(ctx context.Context, request job.TableRequest) [][]byte {
	type reply struct {
		address string
		values  [][]byte
	}
	pending := p.splitRequest(request)
	replies := make(chan reply, len(pending))
	for address, part := range pending {
		switch {
		case address == p.node.address:
			replies <- reply{address, p.node.serveBatch(ctx, part.batch)}
		case !p.node.isUsable(address):
			p.node.drops.Add(float64(len(part.StoredKeys)))
			replies <- reply{address: address}
		case len(part.Keys) == 0:
			p.node.startStore(address, part.batch)
			replies <- reply{address: address}
		default:
			go func() { replies <- reply{address, p.node.callShard(address, part.batch)} }()
		}
	}
	ctx, cancel := context.WithTimeout(ctx, lookUpTimeout)
	defer cancel()
	values := make([][]byte, len(request.Keys))
	for len(pending) > 0 {
		select {
		case <-ctx.Done():
			for address, part := range pending {
				p.node.updateHealth(address, func(health *shardHealth) { health.overdueCount++ })
				p.node.unanswered.Add(float64(len(part.Keys)))
			}
			return values
		case reply := <-replies:
			p.node.mergeValues(values, pending[reply.address].indexes, reply.values)
			delete(pending, reply.address)
		}
	}
	return values
}

func (n *Node) mergeValues(values [][]byte, indexes []int, shardValues [][]byte) {
	if len(shardValues) != len(indexes) {
		n.unanswered.Add(float64(len(indexes)))
		return
	}
	hitCount := 0
	for position, value := range shardValues {
		if len(value) > 0 {
			values[indexes[position]] = value
			hitCount++
		}
	}
	n.hits.Add(float64(hitCount))
	n.misses.Add(float64(len(indexes) - hitCount))
}

// startStore sends a request without look-ups in the background.
func (n *Node) startStore(address string, request batch) {
	select {
	case n.storeSlots <- struct{}{}:
		go func() {
			n.callShard(address, request)
			<-n.storeSlots
		}()
	default:
		n.drops.Add(float64(len(request.StoredKeys)))
	}
}
