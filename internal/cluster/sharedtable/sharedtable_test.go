package sharedtable

import (
	"bytes"
	"encoding/binary"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/s2"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/test/testutil"
)

func generateEntries(first, count int) (keys []digest.Hash, values [][]byte) {
	for index := first; index < first+count; index++ {
		value := binary.BigEndian.AppendUint64(nil, uint64(index))
		keys, values = append(keys, digest.HashBytes(value)), append(values, value)
	}
	return keys, values
}

// countHits fails the test if a key has another value than the expected one.
func countHits(t *testing.T, table job.Table, keys []digest.Hash, expected [][]byte) (hitCount int) {
	t.Helper()
	for index, value := range table.Exchange(t.Context(), job.TableRequest{Keys: keys}) {
		if len(value) == 0 {
			continue
		}
		if hitCount++; !bytes.Equal(value, expected[index]) {
			t.Fatalf("key %d has the value %x, expected %x", index, value, expected[index])
		}
	}
	return hitCount
}

func TestMemoryIsBoundedAndKeepsEntriesInUse(t *testing.T) {
	const maximumBytes = 1 << 20
	table := NewMemory(maximumBytes)
	usedKeys, usedValues := generateEntries(0, 100)
	table.Exchange(t.Context(), job.TableRequest{StoredKeys: usedKeys, StoredValues: usedValues})
	for first := 1000; first < 100_000; first += 1000 {
		keys, values := generateEntries(first, 1000)
		table.Exchange(t.Context(), job.TableRequest{StoredKeys: keys, StoredValues: values})
		if count := countHits(t, table, usedKeys, usedValues); count != len(usedKeys) {
			t.Fatalf("%d of %d entries in use remain", count, len(usedKeys))
		}
	}
	entryCount := 0
	for index := range table.stripes {
		entryCount += len(table.stripes[index].recent.indexes) + len(table.stripes[index].old.indexes)
	}
	if entryCount*entryOverheadBytes > maximumBytes {
		t.Errorf("the table has %d entries", entryCount)
	}
}

type testNode struct {
	*Node
	server   *http.Server
	isPaused atomic.Bool
}

func startNodes(t *testing.T, count int) []*testNode {
	authority, err := credentials.NewAuthority(nil)
	if err != nil {
		t.Fatal(err)
	}
	credential, err := authority.Issue(credentials.Worker, "worker")
	if err != nil {
		t.Fatal(err)
	}
	var nodes []*testNode
	var addresses []string
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		node := &testNode{Node: NewNode(listener.Addr().String(), 1<<24, credential.NewHTTPClient(credentials.Worker), nil)}
		handler := node.NewHandler()
		node.server = credential.NewHTTPServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if node.isPaused.Load() {
				<-request.Context().Done()
			}
			handler.ServeHTTP(writer, request)
		}))
		node.server.ErrorLog = log.New(io.Discard, "", 0)
		go func() { _ = node.server.ServeTLS(listener, "", "") }()
		t.Cleanup(func() { _ = node.server.Close() })
		nodes, addresses = append(nodes, node), append(addresses, node.address)
	}
	for _, node := range nodes {
		node.SetMembers(addresses)
	}
	return nodes
}

func TestWorkersShareAPartitionAndNoOther(t *testing.T) {
	nodes := startNodes(t, shardCount+2)
	keys, values := generateEntries(0, 500)
	nodes[0].OpenPartition(digest.Hash{1}).Exchange(t.Context(), job.TableRequest{StoredKeys: keys, StoredValues: values})
	for _, node := range nodes {
		testutil.WaitUntil(t, "every key hits", func() bool { return countHits(t, node.OpenPartition(digest.Hash{1}), keys, values) == len(keys) })
		if count := countHits(t, node.OpenPartition(digest.Hash{2}), keys, values); count != 0 {
			t.Errorf("another partition has %d of the keys", count)
		}
	}
}

func TestFailedShardsOnlyLoseTheirEntries(t *testing.T) {
	nodes := startNodes(t, shardCount)
	keys, values := generateEntries(0, 500)
	table := nodes[0].OpenPartition(digest.Hash{})
	table.Exchange(t.Context(), job.TableRequest{StoredKeys: keys, StoredValues: values})
	testutil.WaitUntil(t, "every key hits", func() bool { return countHits(t, table, keys, values) == len(keys) })
	expectedCount := len(keys) - countHits(t, nodes[1].memory, keys, values) - countHits(t, nodes[2].memory, keys, values)
	if expectedCount == 0 || expectedCount == len(keys) {
		t.Fatalf("two of %d shards hold %d of %d keys", shardCount, expectedCount, len(keys))
	}
	_ = nodes[1].server.Close()
	nodes[2].isPaused.Store(true)
	testutil.WaitUntil(t, "the other shards answer", func() bool { return countHits(t, table, keys, values) == expectedCount })
	testutil.WaitUntil(t, "the paused shard is skipped", func() bool {
		countHits(t, table, keys, values)
		return !nodes[0].isUsable(nodes[2].address)
	})
	nodes[2].isPaused.Store(false)
	testutil.WaitUntil(t, "the resumed shard answers", func() bool { return countHits(t, table, keys, values) > expectedCount })
}

func TestOneOfSeveralConcurrentRequestsSetsTheDefaultValue(t *testing.T) {
	nodes := startNodes(t, shardCount+2)
	keys, values := generateEntries(0, 500)
	for _, node := range nodes {
		table := node.OpenPartition(digest.Hash{1})
		table.Exchange(t.Context(), job.TableRequest{StoredKeys: keys, StoredValues: values})
		testutil.WaitUntil(t, "all shards are connected", func() bool { return countHits(t, table, keys, values) == len(keys) })
	}
	missCounts := make([]atomic.Int32, len(keys))
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() {
			for index, value := range node.OpenPartition(digest.Hash{2}).Exchange(t.Context(), job.TableRequest{Keys: keys, DefaultValue: []byte("claim")}) {
				if value == nil {
					missCounts[index].Add(1)
				}
			}
		})
	}
	group.Wait()
	for index := range missCounts {
		if missCount := missCounts[index].Load(); missCount != 1 {
			t.Fatalf("key %d was missing for %d requests, expected 1", index, missCount)
		}
	}
	request := job.TableRequest{StoredKeys: keys, StoredValues: values, Keys: keys, DefaultValue: []byte("claim")}
	if actual := nodes[0].OpenPartition(digest.Hash{2}).Exchange(t.Context(), request); !slices.EqualFunc(actual, values, bytes.Equal) {
		t.Error("the look-ups of a request do not return the values that it stores")
	}
}

func TestValueListEncoding(t *testing.T) {
	expected := valueList{[]byte("a"), nil, []byte("bc"), []byte("a"), nil, []byte("bc")}
	data, err := expected.MarshalBinary()
	var actual valueList
	if err != nil || actual.UnmarshalBinary(data) != nil || !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("decoded %q with the error %v, expected %q", actual, err, expected)
	}
	for _, invalid := range [][]byte{{1}, {0}, {0, 2, 'a'}, {0, 0, 0x80}} {
		if actual.UnmarshalBinary(s2.Encode(nil, invalid)) == nil {
			t.Errorf("the encoding %v was accepted", invalid)
		}
	}
}
