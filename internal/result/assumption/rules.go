package assumption

import "slices"

// Rules is a list of assumptions that are taken as true. Its zero value is empty.
type Rules struct {
	assumptions []Assumption
	// patterns has the parsed results of listPatterns for each assumption.
	patterns [][]pattern
}

func (a *Assumption) listPatterns() []*string {
	return append(a.First.listPatterns(), a.Second.listPatterns()...)
}

// parsePatterns requires a result of ParsePrefix, which has validated them.
func (a *Assumption) parsePatterns() (patterns []pattern) {
	for _, text := range a.listPatterns() {
		parsed, _ := parsePattern(*text)
		patterns = append(patterns, parsed)
	}
	return patterns
}

// NewRules returns the rules with the given texts. An invalid text, such as None, implies nothing.
func NewRules(texts ...string) (r Rules) {
	for _, text := range texts {
		parsed, err := ParseText(text)
		if err != nil {
			parsed = Assumption{}
		}
		r.assumptions, r.patterns = append(r.assumptions, parsed), append(r.patterns, parsed.parsePatterns())
	}
	return r
}

// ImpliesAll reports whether there are texts, and r implies each.
func (r Rules) ImpliesAll(texts []string) bool {
	return len(texts) > 0 && len(r.ListMissing(texts)) == 0
}

// ListMissing returns those of texts that r does not imply.
func (r Rules) ListMissing(texts []string) []string {
	return slices.DeleteFunc(slices.Clone(texts), func(text string) bool {
		_, isImplied := r.MatchText(text)
		return isImplied
	})
}

// MatchText returns the sorted indexes of the rules that have some edges of the assumption text, and whether they
// together have all.
func (r Rules) MatchText(text string) (indexes []int, isImplied bool) {
	a, err := ParseText(text)
	if err != nil {
		return nil, false
	}
	for index, rule := range r.assumptions {
		if rule.IsInRestart == a.IsInRestart && rule.Relation.impliesRelation(a.Relation) &&
			rule.First.Phase == a.First.Phase && rule.Second.Phase == a.Second.Phase {
			indexes = append(indexes, index)
		}
	}
	// Each element of matchSets holds the rules that match one combination of the expansions so far.
	matchSets := [][]int{indexes}
	for field, required := range a.parsePatterns() {
		var narrowed [][]int
		for _, expansion := range required.listExpansions(expansionLimit) {
			for _, set := range matchSets {
				narrowed = append(narrowed, slices.DeleteFunc(slices.Clone(set), func(index int) bool {
					own := r.patterns[index][field]
					return len(own) > 0 && (len(required) == 0 || !own.matchesText(expansion))
				}))
			}
		}
		slices.SortFunc(narrowed, slices.Compare)
		matchSets = slices.CompactFunc(narrowed, slices.Equal)
	}
	indexes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(matchSets...))))
	return indexes, len(matchSets) > 0 && len(matchSets[0]) > 0
}

// ListConsequences returns "B before C" wherever texts have "A atomic with B" and "A before C". MatchText does not
// combine rules, and another schedule of the same program can need that assumption by itself.
func ListConsequences(texts []string) (consequences []string) {
	rules := NewRules(texts...)
	for _, atomic := range rules.assumptions {
		for _, order := range rules.assumptions {
			if atomic.Relation != AtomicWith || order.Relation != Before || atomic.IsInRestart != order.IsInRestart {
				continue
			}
			premise := atomic
			if premise.First = order.First; atomic.First.Path == atomic.Second.Path {
				premise.Second.Path = order.First.Path
			}
			if order.First = premise.Second; order.First != order.Second && rules.ImpliesAll([]string{premise.String()}) {
				consequences = append(consequences, order.String())
			}
		}
	}
	return rules.ListMissing(consequences)
}

// OmitImplied returns texts without each that the remaining ones imply.
func OmitImplied(texts []string) (kept []string) {
	rules := NewRules(texts...)
	for index, text := range texts {
		own := rules.assumptions[index]
		rules.assumptions[index] = Assumption{}
		if _, isImplied := rules.MatchText(text); !isImplied {
			rules.assumptions[index], kept = own, append(kept, text)
		}
	}
	return kept
}
