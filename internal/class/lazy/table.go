package lazy

import (
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// table is a dict or a set. In each state, the keys whose conditions hold are distinct.
type table struct {
	container
	isSet bool
	// keys is in the order of insertion, and values has one element per key.
	keys   []guarded
	values []value
	// buckets maps the hash of each stock key to its indexes in keys. lazyIndexes lists the other keys.
	buckets     map[uint32][]int
	lazyIndexes []int
}

func (e *evaluator) newTable(isSet bool) *table {
	return &table{container: e.newContainer(), isSet: isSet}
}

func isDict(v value) bool {
	t, isTable := v.(*table)
	return isTable && !t.isSet
}

// addEntry appends a hashable key that differs from all others where isPresent holds.
func (t *table) addEntry(isPresent condition, key, stored value) {
	if isStock(key) {
		if t.buckets == nil {
			t.buckets = map[uint32][]int{}
		}
		hash, _ := key.Hash()
		t.buckets[hash] = append(t.buckets[hash], len(t.keys))
	} else {
		t.lazyIndexes = append(t.lazyIndexes, len(t.keys))
	}
	t.keys, t.values = append(t.keys, guarded{isPresent, key}), append(t.values, stored)
}

// isLazyKey reports whether key is hashable, and has too many stock values to fork on.
func (e *evaluator) isLazyKey(key value) bool {
	switch key := key.(type) {
	case *text:
		return !e.hasFewContents(key)
	case *digest:
		return true
	case starlark.Tuple:
		return slices.ContainsFunc(key, e.isLazyKey) && !slices.ContainsFunc(key, func(element value) bool {
			switch element.(type) {
			case *text, *digest, *number:
				return false
			}
			return !isHashable(element)
		})
	}
	return false
}

func isHashable(key value) bool {
	if !isStock(key) {
		return false
	}
	_, err := key.Hash()
	return err == nil
}

// forkOnKey calls body with each key that a table can store for v, and onUnhashable where there is none.
func (e *evaluator) forkOnKey(v value, body func(key value) value, onUnhashable func() value) value {
	return e.forkOnValue(v, func(key value) value {
		if getContainer(key) != nil && e.getSample(key).Type() != "tuple" {
			return onUnhashable()
		}
		if isHashable(key) || e.isLazyKey(key) {
			return body(key)
		}
		return e.forkOnStock(key, func(key value) value {
			if isHashable(key) {
				return body(key)
			}
			return onUnhashable()
		})
	})
}

func (e *evaluator) failUnhashable() value { return e.failFlow("unhashable key") }

// getLengthRange returns bounds on the length of v. They exclude nothing unless it is a string.
func getLengthRange(v value) (minimum, maximum int64) {
	switch v := v.(type) {
	case *text:
		return v.length.minimum, v.length.maximum
	case starlark.String:
		return int64(len(v)), int64(len(v))
	}
	return 0, magnitudeLimit
}

// locateKey returns the entries whose key may equal key.
func (e *evaluator) locateKey(t *table, key value) (locations []location) {
	var candidates []int
	if isStock(key) {
		hash, _ := key.Hash()
		// The hash of a string differs between processes, and so do its collisions. They must not count as work.
		candidates = slices.DeleteFunc(slices.Clone(t.buckets[hash]), func(index int) bool {
			isEqual, err := starlark.Equal(t.keys[index].value, key)
			return !isEqual && err == nil
		})
		candidates = append(candidates, t.lazyIndexes...)
	} else {
		for index := range t.keys {
			candidates = append(candidates, index)
		}
	}
	e.chargeWork(len(candidates) / 4)
	shortest, longest := getLengthRange(key)
	for _, index := range candidates {
		if minimum, maximum := getLengthRange(t.keys[index].value); maximum < shortest || minimum > longest {
			continue
		}
		if isMatch := e.testEqualWhere(e.applyFacts(t.keys[index].condition), t.keys[index].value, key, 0); isMatch != never {
			locations = append(locations, location{index, isMatch})
		}
	}
	return locations
}

func (e *evaluator) testAnyLocation(locations []location) condition {
	conditions := make([]condition, len(locations))
	for index, found := range locations {
		conditions[index] = found.condition
	}
	return e.Unite(conditions...)
}

func (e *evaluator) testKey(t *table, key value) condition {
	return e.testAnyLocation(e.locateKey(t, key))
}

// lookUpKey returns the value of a key. Where there is none it returns fallback, or fails if that is nil.
func (e *evaluator) lookUpKey(t *table, v, fallback value) value {
	return e.forkOnKey(v, func(key value) value {
		locations := e.locateKey(t, key)
		return e.forkOnCondition(e.testAnyLocation(locations), func() value {
			return e.mergeLocations(locations, func(index int) value { return t.values[index] })
		}, func() value {
			switch {
			case fallback != nil:
				return fallback
			case isStock(key):
				return e.failFlow("key " + key.String() + " not in dict")
			}
			return e.failFlow("key not in dict")
		})
	}, e.failUnhashable)
}

// storeEntry sets the value of key, a result of forkOnKey, where isWritten holds. It returns the condition that key was absent.
func (e *evaluator) storeEntry(t *table, isWritten condition, key, stored value) condition {
	return e.storeAtLocations(t, e.locateKey(t, key), isWritten, key, stored)
}

// storeAtLocations is storeEntry, given the results of locateKey that may be present where isWritten holds.
func (e *evaluator) storeAtLocations(t *table, locations []location, isWritten condition, key, stored value) condition {
	locations = slices.DeleteFunc(locations, func(found location) bool { return e.And(isWritten, found.condition) == never })
	for _, found := range locations {
		isReplaced := isWritten
		if !isStock(key) || !isStock(t.keys[found.index].value) {
			isReplaced = e.And(isWritten, found.condition)
		}
		t.values[found.index] = e.selectValue(isReplaced, stored, t.values[found.index])
	}
	wasAbsent := e.testAnyLocation(locations).Not()
	if isAdded := e.And(isWritten, wasAbsent); isAdded != never {
		t.addEntry(isAdded, key, stored)
	}
	return wasAbsent
}

func (e *evaluator) storeKey(t *table, v, stored value) value {
	return e.forkOnKey(v, func(key value) value {
		e.storeEntry(t, e.beginWrite(&t.container), key, stored)
		return starlark.None
	}, e.failUnhashable)
}

func (e *evaluator) removeKey(t *table, v value) value {
	return e.forkOnKey(v, func(key value) value {
		isWritten := e.beginWrite(&t.container)
		for _, found := range e.locateKey(t, key) {
			entry := &t.keys[found.index]
			entry.condition = e.And(entry.condition, e.And(isWritten, found.condition).Not())
		}
		return starlark.None
	}, e.failUnhashable)
}

// storeEntries stores each of keys where it is present. values is nil for a set.
func (e *evaluator) storeEntries(t *table, keys []guarded, values []value) value {
	for index, key := range slices.Clone(keys) {
		var stored value = starlark.None
		if values != nil {
			stored = values[index]
		}
		e.forkOnCondition(key.condition, func() value { return e.storeKey(t, key.value, stored) }, returnNone)
	}
	return starlark.None
}

// testSubset returns the condition that each key of a is in b, and has the same value there if comparesValues is set.
func (e *evaluator) testSubset(a, b *table, comparesValues bool, depth int) condition {
	var conjuncts []condition
	for index, key := range a.keys {
		testAbsence := func() condition {
			locations := e.locateKey(b, key.value)
			for position, found := range locations {
				if comparesValues {
					locations[position].condition = e.testEqualWhere(found.condition, a.values[index], b.values[found.index], depth+1)
				}
			}
			return e.testAnyLocation(locations).Not()
		}
		if isPlain(key.value, depth) && (!comparesValues || isPlain(a.values[index], depth+1)) {
			conjuncts = append(conjuncts, e.And(key.condition, testAbsence()).Not())
		} else {
			conjuncts = append(conjuncts, e.testWhere(key.condition, testAbsence).Not())
		}
	}
	return e.And(conjuncts...)
}

var setOperators = map[string]syntax.Token{"union": syntax.PIPE, "difference": syntax.MINUS, "intersection": syntax.AMP}

// combineSets returns nil if the operator has no lazy form.
func (e *evaluator) combineSets(operator syntax.Token, left *table, right []guarded) value {
	result := e.newTable(true)
	var applyKey func(key value) value
	switch operator {
	case syntax.PIPE:
		e.storeEntries(result, slices.Concat(left.keys, right), nil)
		return result
	case syntax.MINUS:
		e.storeEntries(result, left.keys, nil)
		applyKey = func(key value) value { return e.removeKey(result, key) }
	case syntax.AMP:
		applyKey = func(key value) value { return e.storeEntries(result, []guarded{{e.testKey(left, key), key}}, nil) }
	default:
		return nil
	}
	for _, key := range right { // The stock difference of an empty set accepts unhashable keys.
		e.forkOnCondition(key.condition, func() value { return e.forkOnKey(key.value, applyKey, e.abandonFlow) }, returnNone)
	}
	return result
}

// callTableMethod returns nil if the method has no lazy form for the arguments.
func (e *evaluator) callTableMethod(t *table, name string, arguments []value) value {
	if slices.Contains(mutatingMethodNames, name) && (t.frozenOriginal != nil || t.iterationCount > 0) {
		return nil
	}
	if len(arguments) == 0 {
		return e.listTableEntries(t, name)
	}
	var fallback value = starlark.None
	if len(arguments) == 2 && !t.isSet && name != "update" {
		fallback = arguments[1]
	} else if len(arguments) > 1 {
		return nil
	}
	switch other, isTable := arguments[0].(*table); {
	case name == "get":
		return e.lookUpKey(t, arguments[0], fallback)
	case name == "setdefault":
		return e.forkOnKey(arguments[0], func(key value) value {
			e.forkOnCondition(e.testKey(t, key), returnNone, func() value { return e.storeKey(t, key, fallback) })
			return e.lookUpKey(t, key, fallback)
		}, e.failUnhashable)
	case name == "pop" && !t.isSet:
		if len(arguments) == 1 {
			fallback = nil
		}
		popped := e.lookUpKey(t, arguments[0], fallback)
		e.removeKey(t, arguments[0])
		return popped
	case setOperators[name] != 0:
		return e.forkOnEntries(arguments[0], func(entries []guarded) value { return e.combineSets(setOperators[name], t, entries) })
	case name == "add":
		return e.storeKey(t, arguments[0], starlark.None)
	case name == "discard":
		return e.removeKey(t, arguments[0])
	case name == "update" && t.isSet:
		return e.forkOnValue(arguments[0], func(added value) value {
			if getContainer(added) == &t.container {
				e.failWhere(e.getTruth(t), "update: cannot insert into hash table during iteration")
			}
			return e.forkOnEntries(added, func(entries []guarded) value { return e.storeEntries(t, entries, nil) })
		})
	case name == "update" && isTable && !other.isSet:
		return e.storeEntries(t, other.keys, other.values)
	}
	return nil
}

// listTableEntries implements keys, values and items, and returns nil for another name.
func (e *evaluator) listTableEntries(t *table, name string) value {
	if name != "keys" && name != "values" && name != "items" {
		return nil
	}
	result := e.newList(t.keys)
	for index, key := range t.keys {
		switch name {
		case "values":
			result.entries[index].value = t.values[index]
		case "items":
			result.entries[index].value = starlark.Tuple{key.value, t.values[index]}
		}
	}
	return result
}
