package statespace

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// maxSavedCacheBytes bounds the cached counts that an encoded Batch keeps.
const maxSavedCacheBytes = 512 << 10

// Each problem and poset of a batch is encoded by itself, so that a process decodes only those of its range.
type batchRecord struct {
	Counts     []deferredRecord `cbor:"Leaves"`
	Structures [][]byte
	Cache      []cacheRecord
	Limits     [5]int64
}

type deferredRecord struct {
	Variable  string
	Structure int
	// Of a sparse problem:
	Assignments Region
	IsConnected bool
	// Of a dense subproblem:
	Lower, Upper []uint64
	Terms        []termRecord // Children precede their parents.
	Roots        []int32
}

type termRecord struct {
	_                     struct{} `cbor:",toarray"`
	Full, Empty, Children []int32
}

type cacheRecord struct {
	_     struct{} `cbor:",toarray"`
	Key   [2]uint64
	Count *big.Int
	Cost  uint32
}

type problemRecord struct {
	Modules       []*moduleRecord
	Processes     []int32
	Ends, Targets []int32
	Terms         []termRecord
	Roots         []int32
}

type moduleRecord struct {
	_      struct{} `cbor:",toarray"`
	Count  *big.Int
	Node   persistence.Node
	Server int32
}

type posetRecord struct {
	Elements []elementRecord
	// Ends and Targets hold the elements directly below each element.
	Ends, Targets []int32
	Order         []int32 // Topological.
}

type elementRecord struct {
	_       struct{} `cbor:",toarray"`
	Weights [3]*big.Int
	Keys    [3][2]uint64
	Server  int32
}

func (k hashKey) getWords() [2]uint64 { return [2]uint64{k.low, k.high} }

func newKey(words [2]uint64) hashKey { return hashKey{words[0], words[1]} }

// Encode returns the bytes that DecodeBatch reads. Equal batches have equal bytes.
func (b *Batch) Encode() []byte {
	s := b.solver
	record := batchRecord{Limits: [5]int64{int64(s.maxDenseSize), int64(s.maxSampleSize), int64(s.maxFinalSize), s.firstTurnWork, s.probeWork}}
	if s.deferred[0].sparse == nil {
		record.Cache = s.cache.listBestEntries()
	}
	indexes := map[any]int{}
	for _, d := range s.deferred {
		var structure interface{ newRecord() any } = d.sparse
		encoded := deferredRecord{Variable: d.variable, Assignments: newRegion(d.assignments), IsConnected: d.isConnected}
		if d.sparse == nil {
			structure, encoded.Lower, encoded.Upper = d.dense.poset, d.dense.lower, d.dense.upper
			encoded.Terms, encoded.Roots = encodeTerms(d.dense.terms)
		}
		if _, exists := indexes[structure]; !exists {
			indexes[structure], record.Structures = len(record.Structures), append(record.Structures, codec.MustMarshal(structure.newRecord()))
		}
		encoded.Structure = indexes[structure]
		record.Counts = append(record.Counts, encoded)
	}
	return codec.MustMarshal(record)
}

// DecodeBatch returns the counts from first to below end of an encoded batch.
func DecodeBatch(data []byte, first, end int) (*Batch, error) {
	var record batchRecord
	if err := codec.Unmarshal(data, &record); err != nil {
		return nil, fmt.Errorf("invalid batch of counts: %w", err)
	}
	if first < 0 || first >= end || end > len(record.Counts) {
		return nil, fmt.Errorf("a batch of %d counts has no range from %d to %d", len(record.Counts), first, end)
	}
	s := newSolver(limits{int(record.Limits[0]), int(record.Limits[1]), int(record.Limits[2]), record.Limits[3], record.Limits[4]}, nil)
	s.namePrefix, s.isFirstSlice = record.Counts[first].Variable, false
	s.cache.clearCounts()
	for _, entry := range record.Cache {
		s.cache.putCount(newKey(entry.Key), entry.Count, entry.Cost)
	}
	decoded := make([]deferredCount, len(record.Structures))
	for _, encoded := range record.Counts[first:end] {
		d, err := encoded.decodeCount(record.Structures[encoded.Structure], &decoded[encoded.Structure])
		if err != nil {
			return nil, fmt.Errorf("invalid count %s in a batch: %w", encoded.Variable, err)
		}
		s.deferred = append(s.deferred, d)
	}
	return &Batch{s}, nil
}

// decodeCount takes the problem or poset from shared, into which it first decodes structure if shared has none.
func (r *deferredRecord) decodeCount(structure []byte, shared *deferredCount) (*deferredCount, error) {
	switch {
	case shared.sparse != nil || shared.dense.poset != nil:
	case r.Lower == nil:
		var record problemRecord
		if err := codec.Unmarshal(structure, &record); err != nil {
			return nil, err
		}
		shared.sparse = record.buildProblem()
	default:
		var record posetRecord
		if err := codec.Unmarshal(structure, &record); err != nil {
			return nil, err
		}
		shared.dense.poset = record.buildPoset()
	}
	d := &deferredCount{variable: r.Variable, sparse: shared.sparse, assignments: r.Assignments.getAssignments(), isConnected: r.IsConnected}
	if p := shared.dense.poset; p != nil {
		d.dense = subproblem{p, r.Lower, r.Upper, p.decodeTerms(r.Terms, r.Roots)}
	}
	return d, nil
}

// listBestEntries returns the entries that have saved the most work, counting their own as saved once.
func (c *countCache) listBestEntries() (records []cacheRecord) {
	getBenefit := func(entry cacheEntry) uint64 { return uint64(entry.cost) * (1 + uint64(entry.hitCount)) }
	entries := slices.DeleteFunc(slices.Clone(c.entries), func(entry cacheEntry) bool { return entry.cost == 0 })
	slices.SortFunc(entries, func(a, b cacheEntry) int {
		return cmp.Or(cmp.Compare(getBenefit(b), getBenefit(a)), cmp.Compare(a.key.low, b.key.low), cmp.Compare(a.key.high, b.key.high))
	})
	size := 0
	for _, entry := range entries {
		if size += 24 + 8*int(entry.length); size > maxSavedCacheBytes {
			break
		}
		records = append(records, cacheRecord{Key: entry.key.getWords(), Count: new(big.Int).Set(c.getCount(entry.key)), Cost: entry.cost})
	}
	return records
}

func (p *problem) newRecord() any {
	record := problemRecord{Modules: make([]*moduleRecord, len(p.modules)), Ends: p.predecessors.ends, Targets: p.predecessors.targets, Roots: p.roots}
	record.Processes = p.processes
	for vertex, m := range p.modules {
		if m != nil {
			record.Modules[vertex] = &moduleRecord{Count: m.count, Node: m.node, Server: m.server}
		}
	}
	for _, t := range p.terms {
		record.Terms = append(record.Terms, termRecord{Full: []int32{t.full}, Empty: []int32{t.empty}, Children: t.children})
	}
	return record
}

// buildProblem returns a problem whose modules have no parts. It can be counted, but not listed.
func (r *problemRecord) buildProblem() *problem {
	p := &problem{modules: make([]*module, len(r.Modules)), predecessors: adjacency{r.Ends, r.Targets}, roots: r.Roots}
	p.processes = r.Processes
	for vertex, m := range r.Modules {
		if m == nil {
			continue
		}
		if m.Count.Cmp(two) == 0 {
			m.Count = two
		}
		p.modules[vertex] = &module{count: m.Count, node: m.Node, server: m.Server}
		p.moduleCount++
	}
	for _, t := range r.Terms {
		p.terms = append(p.terms, sparseTerm{t.Full[0], t.Empty[0], t.Children})
	}
	return p
}

func (p *poset) newRecord() any {
	covers := p.listCovers(new(WorkBudget))
	record := posetRecord{Ends: covers.ends, Targets: covers.targets, Order: p.sortTopologically()}
	for _, e := range p.elements {
		record.Elements = append(record.Elements, elementRecord{
			Weights: [3]*big.Int{e.empty.value, e.partial.value, e.full.value},
			Keys:    [3][2]uint64{e.key.getWords(), e.fullKey.getWords(), e.emptyKey.getWords()}, Server: e.server,
		})
	}
	return record
}

func (r *posetRecord) buildPoset() *poset {
	elements := make([]*element, len(r.Elements))
	for index, record := range r.Elements {
		e := newElement(record.Weights[0], record.Weights[1], record.Weights[2], record.Server)
		e.key, e.fullKey, e.emptyKey = newKey(record.Keys[0]), newKey(record.Keys[1]), newKey(record.Keys[2])
		elements[index] = e
	}
	p, covers := newPoset(elements), adjacency{r.Ends, r.Targets}
	for _, index := range r.Order {
		for _, below := range covers.getNeighbors(index) {
			p.getDown(int(index)).AddAll(p.getDown(int(below)))
			p.getDown(int(index)).Add(int(below))
		}
	}
	for _, index := range slices.Backward(r.Order) {
		for _, below := range covers.getNeighbors(index) {
			p.getUp(int(below)).AddAll(p.getUp(int(index)))
			p.getUp(int(below)).Add(int(index))
		}
	}
	return p
}

func encodeTerms(roots []*term) (records []termRecord, rootIndexes []int32) {
	indexes := map[*term]int32{}
	getIndexes := func(terms []*term) (result []int32) {
		for _, t := range terms {
			result = append(result, indexes[t])
		}
		return result
	}
	for index, t := range listTerms(roots) {
		indexes[t] = int32(index)
		records = append(records, termRecord{Full: listIndexes(t.full), Empty: listIndexes(t.empty), Children: getIndexes(t.children)})
	}
	return records, getIndexes(roots)
}

func (p *poset) decodeTerms(records []termRecord, rootIndexes []int32) []*term {
	terms := make([]*term, len(records))
	getTerms := func(indexes []int32) (result []*term) {
		for _, index := range indexes {
			result = append(result, terms[index])
		}
		return result
	}
	for index, record := range records {
		t := p.newTerm()
		for _, element := range record.Full {
			t.full.Add(int(element))
		}
		for _, element := range record.Empty {
			t.empty.Add(int(element))
		}
		t.children = getTerms(record.Children)
		t.hashLiterals(p)
		terms[index] = t.finishTerm()
	}
	return getTerms(rootIndexes)
}

// cloneSubproblem returns a copy of s that outlives the recursion whose arenas hold s.
func (s subproblem) cloneSubproblem(budget *WorkBudget) subproblem {
	records, roots := encodeTerms(s.terms)
	budget.addWork(cloneTermCost, len(records), s.poset.wordCount)
	return subproblem{s.poset, slices.Clone(s.lower), slices.Clone(s.upper), s.poset.decodeTerms(records, roots)}
}
