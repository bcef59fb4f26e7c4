package script

import (
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// A container that is nested or returned has unknown aliases. Its sample still identifies the expressions that may have created it.
// Its elements are those of these allocation sites, and those of each store whose receiver is not known to be another value.

// elementStore is an operation that may add elements to receiver, which is nil if it is unknown.
type elementStore struct {
	receiver syntax.Expr
	origin   elementOrigin
}

// storingMethods are all methods that add an element to a list or dict.
var storingMethods = []string{"append", "extend", "insert", "setdefault", "update"}

// addAllocationSite returns sample, which must be a new list or dict.
func (s *sampler) addAllocationSite(sample starlark.Value, site syntax.Expr) starlark.Value {
	s.allocationSites[sample] = []syntax.Expr{site}
	return sample
}

// getAllocationSites returns nil if those of sample are unknown.
func (s *sampler) getAllocationSites(sample starlark.Value) []syntax.Expr {
	switch sample.(type) {
	case *starlark.List, *starlark.Dict: // A tuple is no valid map key.
		return s.allocationSites[sample]
	}
	return nil
}

// mergeAllocationSites gives merged the allocation sites of all samples, if each has known ones.
func (s *sampler) mergeAllocationSites(merged starlark.Value, samples []starlark.Value) {
	var sites []syntax.Expr
	for _, sample := range samples {
		if merged == nil || s.getAllocationSites(sample) == nil {
			return
		}
		for _, site := range s.getAllocationSites(sample) {
			if !slices.Contains(sites, site) {
				sites = append(sites, site)
			}
		}
	}
	s.allocationSites[merged] = sites
}

// addStores adds those of file, apart from the assignments to an element, which addOrigin adds.
func (s *sampler) addStores(file *syntax.File) {
	lastArguments := map[syntax.Expr]syntax.Expr{}
	syntax.Walk(file, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.AssignStmt:
			if node.Op == syntax.PLUS_EQ || node.Op == syntax.PIPE_EQ {
				s.stores = append(s.stores, elementStore{node.LHS, func(isIndexed bool) []starlark.Value {
					if s.findLoopError(node.RHS) != nil {
						return nil
					}
					return s.listElementSamples(node.RHS, isIndexed && node.Op == syntax.PIPE_EQ)
				}})
			}
		case *syntax.CallExpr:
			if len(node.Args) > 0 {
				lastArguments[node.Fn] = node.Args[len(node.Args)-1]
			}
		case *syntax.DotExpr:
			if slices.Contains(storingMethods, node.Name.Name) {
				s.stores = append(s.stores, elementStore{node.X, s.newMethodOrigin(node.Name.Name, lastArguments[node])})
			}
		case *syntax.Ident:
			if node.Name == "getattr" {
				s.stores = append(s.stores, elementStore{nil, s.newMethodOrigin("", nil)})
			}
		}
		return true
	})
}

// newMethodOrigin returns the elements that a method stores. lastArgument is nil if it is unknown.
func (s *sampler) newMethodOrigin(methodName string, lastArgument syntax.Expr) elementOrigin {
	return func(bool) []starlark.Value {
		switch methodName {
		case "append", "insert":
			return []starlark.Value{s.getSample(lastArgument)}
		case "extend":
			return s.listElementSamples(lastArgument, false)
		}
		return []starlark.Value{nil}
	}
}

// listSamplesByAllocationSite is listElementSamples for the sample of a container. It returns nil if its allocation sites are unknown.
func (s *sampler) listSamplesByAllocationSite(container starlark.Value, isIndexed bool) (samples []starlark.Value) {
	sites := s.getAllocationSites(container)
	if sites == nil {
		return nil
	}
	for _, site := range sites {
		samples = append(samples, s.listElementSamples(site, isIndexed)...)
	}
	for _, store := range s.stores {
		if s.mayAlias(s.getSample(store.receiver), container) {
			samples = append(samples, store.origin(isIndexed)...)
		}
	}
	return samples
}

// mayAlias reports whether the samples receiver and container may stand for one value. container must have allocation sites.
func (s *sampler) mayAlias(receiver, container starlark.Value) bool {
	sites := s.getAllocationSites(receiver)
	if sites == nil {
		return receiver == nil || receiver.Type() == container.Type()
	}
	return slices.ContainsFunc(sites, func(site syntax.Expr) bool { return slices.Contains(s.allocationSites[container], site) })
}
