package script

import (
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// A local container can change through any alias. Its elements thus have a sample only if every occurrence of its variable
// is known to create no alias, apart from another variable or a parameter for which that holds too.

// elementOrigin returns the samples of the elements that one operation stores in a container. See getElementSample for isIndexed.
type elementOrigin func(isIndexed bool) []starlark.Value

type elementKey struct {
	variable  *syntax.Ident
	isIndexed bool
}

// nonStoringMethods neither add an element to their receiver nor return it.
var nonStoringMethods = []string{"clear", "get", "index", "items", "keys", "pop", "remove", "values"}

// addElementOrigins adds the elements that node stores in local containers. It returns true, for syntax.Walk.
func (s *sampler) addElementOrigins(node syntax.Node) bool {
	switch node := node.(type) {
	case *syntax.AssignStmt:
		if node.Op == syntax.EQ {
			s.addAlias(node.LHS, node.RHS)
		} else {
			s.addElementOrigin(node.LHS, func(isIndexed bool) []starlark.Value {
				return s.listElementSamples(node.RHS, isIndexed && node.Op != syntax.PLUS_EQ)
			})
		}
	case *syntax.CallExpr:
		s.addStoredArguments(node)
	case *syntax.BinaryExpr:
		if !slices.Contains([]syntax.Token{syntax.AND, syntax.OR, syntax.EQ}, node.Op) {
			s.createsNoAlias[node.X], s.createsNoAlias[node.Y] = true, true
		}
	case *syntax.UnaryExpr:
		s.createsNoAlias[node.X] = node.Op == syntax.NOT
	case *syntax.IfStmt:
		s.createsNoAlias[node.Cond] = true
	case *syntax.ForStmt:
		s.createsNoAlias[node.X] = true
	case *syntax.ForClause:
		s.createsNoAlias[node.X] = true
	case *syntax.IndexExpr:
		s.createsNoAlias[node.X] = true
	case *syntax.SliceExpr:
		s.createsNoAlias[node.X] = true
	case *syntax.Ident:
		if !s.createsNoAlias[node] {
			s.addElementOrigin(node, func(bool) []starlark.Value { return []starlark.Value{nil} })
		}
	}
	return true
}

// addElementOrigin accounts for container, if that is an occurrence of a variable.
func (s *sampler) addElementOrigin(container syntax.Expr, origin elementOrigin) {
	if binding := getBinding(container); binding != nil {
		s.elementOrigins[binding.First], s.createsNoAlias[container] = append(s.elementOrigins[binding.First], origin), true
	}
}

// addAlias accounts for an assignment of container to target. container is nil if it is unknown.
func (s *sampler) addAlias(target, container syntax.Expr) {
	first, second := getLocalVariable(target), getLocalVariable(container)
	if first == nil || second == nil {
		s.addElementOrigin(target, func(isIndexed bool) []starlark.Value { return s.listElementSamples(container, isIndexed) })
		return
	}
	s.aliases[first], s.aliases[second] = append(s.aliases[first], second), append(s.aliases[second], first)
	s.createsNoAlias[target], s.createsNoAlias[container] = true, true
}

// getLocalVariable returns the first occurrence of the local variable that expression names, or nil.
func getLocalVariable(expression syntax.Expr) *syntax.Ident {
	if binding := getBinding(expression); binding != nil && binding.Scope != resolve.Global {
		return binding.First
	}
	return nil
}

func (s *sampler) addStoredArguments(call *syntax.CallExpr) {
	method, isMethod := call.Fn.(*syntax.DotExpr)
	switch name := getCalleeName(call); {
	case len(call.Args) == 1 && (name == "join" || name != "" && !isMethod):
		s.createsNoAlias[call.Args[0]] = true
	case !isMethod:
	case slices.Contains(nonStoringMethods, name):
		s.createsNoAlias[method.X] = true
	case len(call.Args) > 0 && (name == "append" || name == "insert"):
		s.addElementOrigin(method.X, func(bool) []starlark.Value { return s.listSamples(call.Args[len(call.Args)-1:], nil) })
	case len(call.Args) == 1 && name == "extend":
		s.addElementOrigin(method.X, func(bool) []starlark.Value { return s.listElementSamples(call.Args[0], false) })
	}
}

// getElementSample returns the sample of container[index] if isIndexed, and otherwise that of the variable of a loop over container.
func (s *sampler) getElementSample(container syntax.Expr, isIndexed bool) starlark.Value {
	if sample := s.getSample(container); isIndexed && isTextSample(sample) {
		return generalizeSample(sample)
	}
	if sample := s.mergeSamples(s.listElementSamples(container, isIndexed)); sample != nil {
		return sample
	}
	return s.mergeSamples(s.listSamplesByAllocationSite(s.getSample(container), isIndexed))
}

// listElementSamples is getElementSample before the merge. An empty container has no samples.
func (s *sampler) listElementSamples(container syntax.Expr, isIndexed bool) (samples []starlark.Value) {
	switch global := s.getGlobal(container).(type) {
	case *starlark.List:
		return slices.Collect(global.Elements())
	case starlark.Tuple:
		return global
	}
	switch container := container.(type) {
	case *syntax.Ident:
		if variable := getLocalVariable(container); variable != nil {
			return s.listStoredSamples(elementKey{variable, isIndexed})
		}
	case *syntax.CallExpr:
		name := getCalleeName(container)
		if len(container.Args) > 0 && slices.Contains([]string{"list", "reversed", "sorted", "tuple"}, name) {
			return s.listElementSamples(container.Args[0], false)
		}
		return []starlark.Value{elementSamples[name]}
	case *syntax.ParenExpr:
		return s.listElementSamples(container.X, isIndexed)
	case *syntax.SliceExpr:
		return s.listElementSamples(container.X, isIndexed)
	case *syntax.ListExpr:
		return s.listSamples(container.List, nil)
	case *syntax.TupleExpr:
		return s.listSamples(container.List, nil)
	case *syntax.DictExpr:
		for _, entry := range container.List {
			samples = append(samples, s.getEntrySample(entry, isIndexed))
		}
		return samples
	case *syntax.Comprehension:
		return []starlark.Value{s.getEntrySample(container.Body, isIndexed)}
	}
	return []starlark.Value{nil}
}

// getEntrySample is getElementSample for one element of a list or one entry of a dict.
func (s *sampler) getEntrySample(element syntax.Expr, isIndexed bool) starlark.Value {
	if entry, isEntry := element.(*syntax.DictEntry); isEntry && isIndexed {
		element = entry.Value
	} else if isEntry {
		element = entry.Key
	}
	return s.getSample(element)
}

// listStoredSamples is listElementSamples for a local variable.
func (s *sampler) listStoredSamples(key elementKey) []starlark.Value {
	samples, isKnown := s.storedSamples[key]
	if !isKnown {
		s.storedSamples[key] = []starlark.Value{nil} // A cycle has no sample.
		for variables, index := []*syntax.Ident{key.variable}, 0; index < len(variables); index++ {
			for _, listOrigins := range s.elementOrigins[variables[index]] {
				samples = append(samples, listOrigins(key.isIndexed)...)
			}
			for _, alias := range s.aliases[variables[index]] {
				if !slices.Contains(variables, alias) {
					variables = append(variables, alias)
				}
			}
		}
		if len(samples) > 0 {
			samples = []starlark.Value{s.mergeSamples(samples)}
		}
		s.storedSamples[key] = samples
	}
	return samples
}
