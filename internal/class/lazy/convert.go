package lazy

import (
	"slices"
	"strings"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/class/collision"
)

// exporter converts values to stock values in the current flow.
type exporter struct {
	*evaluator
	// undecided, once set, is a partition on which the flow has to fork first. The results are then void.
	undecided []condition
	// exported maps containers to their stock forms, and imported maps those back.
	exported, imported map[value]value
	// keepsDigests leaves the digests of one subject in the results. digests lists them.
	keepsDigests bool
	digests      []*digest
}

// selectCase returns the index of the only possible element of partition, or sets undecided.
func (x *exporter) selectCase(partition []condition) int {
	possible := x.listPossible(partition)
	if len(possible) > 1 {
		for _, index := range possible {
			x.undecided = append(x.undecided, partition[index])
		}
	}
	return int(possible[0])
}

func (x *exporter) exportValues(values []value) []value {
	results := make([]value, len(values))
	for index, element := range values {
		results[index] = x.exportValue(element)
	}
	return results
}

func (x *exporter) exportValue(v value) value {
	if x.undecided != nil {
		return starlark.None
	}
	x.chargeWork(2)
	switch v := v.(type) {
	case starlark.Tuple:
		return starlark.Tuple(x.exportValues(v))
	case *choice:
		return x.exportValue(v.cases[x.selectCase(listConditions(v.cases))].value)
	case *thunk:
		return x.exportValue(v.compute())
	case *number:
		return starlark.MakeInt64(x.exportNumber(*v))
	case *text:
		return newString(x.exportText(v), v.isBytes)
	case *digest:
		return x.exportDigest(v)
	case *list:
		return x.exportList(v)
	case *table:
		return x.exportTable(v)
	case *lazyRange:
		return x.newStockRange(v, x.exportNumber(v.stop))
	case *elementIterator:
		return x.newStockIterator(v, x.exportText(v.text))
	case *closure, *method:
		return x.abandonFlow()
	}
	return v
}

func (x *exporter) exportNumber(n number) int64 {
	values, partition := x.partitionNumber(n)
	return values[x.selectCase(partition)]
}

// exportPieces returns the content of t without copying it.
func (x *exporter) exportPieces(t *text) (pieces collision.Content) {
	if d := x.findEncodedData(t); d != nil {
		return x.exportSegments(d)
	}
	for current := range x.iteratePieces(t, 0, x.exportNumber(t.length)) {
		if x.undecided != nil {
			break
		}
		pieces = append(pieces, current.variants[x.selectCase(current.conditions)])
	}
	return pieces
}

func (x *exporter) exportText(t *text) string {
	pieces := x.exportPieces(t)
	if x.undecided != nil {
		return ""
	}
	x.chargeWork(pieces.GetLength() / bytesPerWork)
	return strings.Join(pieces, "")
}

func (x *exporter) exportDigest(d *digest) value {
	if x.keepsDigests && (len(x.digests) == 0 || x.digests[0].subject == d.subject) {
		x.digests = append(x.digests, d)
		return d
	}
	data, _, _ := asString(x.exportValue(d.subject.data))
	if x.undecided != nil {
		return starlark.None
	}
	return d.format.EncodeSum(d.subject.algorithm.ComputeSum(data))
}

// findExported returns the stock form of a container, or nil if there is none yet.
func (x *exporter) findExported(original value, state *container) value {
	if state.frozenOriginal != nil {
		return state.frozenOriginal
	}
	return x.exported[original]
}

func (x *exporter) addExported(original, stock value) {
	if x.exported == nil {
		x.exported, x.imported = map[value]value{}, map[value]value{}
	}
	x.exported[original], x.imported[stock] = stock, original
}

func (x *exporter) isPresent(entry guarded) bool {
	return x.undecided == nil && (entry.condition == always || x.selectCase([]condition{entry.condition, entry.condition.Not()}) == 0)
}

func (x *exporter) exportList(l *list) value {
	if l.isTuple {
		var elements starlark.Tuple
		for _, entry := range l.entries {
			if x.isPresent(entry) {
				elements = append(elements, x.exportValue(entry.value))
			}
		}
		return elements
	}
	if known := x.findExported(l, &l.container); known != nil {
		return known
	}
	stock := starlark.NewList(make([]value, 0, len(l.entries)))
	x.addExported(l, stock)
	for _, entry := range l.entries {
		if x.isPresent(entry) {
			_ = stock.Append(x.exportValue(entry.value)) // A new list is mutable.
		}
	}
	return stock
}

func (x *exporter) exportTable(t *table) value {
	if known := x.findExported(t, &t.container); known != nil {
		return known
	}
	stock := x.getSample(t)
	x.addExported(t, stock)
	for index, entry := range t.keys {
		if !x.isPresent(entry) {
			continue
		}
		keepsDigests := x.keepsDigests
		x.keepsDigests = false
		key := x.exportValue(entry.value)
		x.keepsDigests = keepsDigests
		// A new container is mutable, and a key is hashable.
		if t.isSet {
			_ = stock.(*starlark.Set).Insert(key)
		} else {
			_ = stock.(*starlark.Dict).SetKey(key, x.exportValue(t.values[index]))
		}
	}
	return stock
}

// importFrozen returns the form in this package of a value that a top level has made, or nil for nil.
func (e *evaluator) importFrozen(stock value) value {
	return (&importer{evaluator: e, isFrozen: true, imported: e.frozenValues}).importValue(stock)
}

// importValue returns the form in this package of a stock value. imported is nil, or that of an exporter.
func (e *evaluator) importValue(stock value, imported map[value]value) value {
	switch stock.(type) {
	case starlark.Tuple, *starlark.List, *starlark.Dict, *starlark.Set:
		return (&importer{evaluator: e, imported: imported}).importValue(stock)
	}
	return stock
}

// importer converts stock containers. It never ends the flow.
type importer struct {
	*evaluator
	isFrozen bool
	imported map[value]value
}

func (m *importer) importValue(stock value) value {
	switch stock := stock.(type) {
	case starlark.Tuple:
		elements := slices.Clone(stock)
		for index, element := range stock {
			elements[index] = m.importValue(element)
		}
		return elements
	case *starlark.List, *starlark.Dict, *starlark.Set:
		if known := m.imported[stock]; known != nil {
			return known
		}
		if known := m.frozenValues[stock]; known != nil {
			return known
		}
		return m.importContainer(stock.(starlark.Sequence))
	}
	return stock
}

func (m *importer) importContainer(stock starlark.Sequence) value {
	state := container{frozenOriginal: stock}
	if !m.isFrozen {
		state = m.newContainer()
	}
	if m.imported == nil {
		m.imported = map[value]value{}
	}
	m.work += int64(stock.Len())
	if _, isList := stock.(*starlark.List); isList {
		result := &list{container: state, entries: make([]guarded, 0, stock.Len())}
		m.imported[stock] = result
		for element := range starlark.Elements(stock) {
			result.entries = append(result.entries, guarded{always, m.importValue(element)})
		}
		return result
	}
	dictionary, isDict := stock.(*starlark.Dict)
	result := &table{container: state, isSet: !isDict}
	m.imported[stock] = result
	for key := range starlark.Elements(stock) {
		var stored value = starlark.None
		if isDict {
			stored, _, _ = dictionary.Get(key)
		}
		result.addEntry(always, key, m.importValue(stored))
	}
	return result
}
