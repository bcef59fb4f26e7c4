package script

import (
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// newSampler collects the origins of the variables of loaded. A variable without any has no sample.
func newSampler(loaded *Script) *sampler {
	s := &sampler{
		globals: map[string]starlark.StringDict{}, origins: map[*syntax.Ident][]func() starlark.Value{},
		samples: map[syntax.Expr]starlark.Value{}, definitions: map[string]*syntax.DefStmt{}, isCallee: map[syntax.Expr]bool{},
		elementOrigins: map[*syntax.Ident][]elementOrigin{}, storedSamples: map[elementKey][]starlark.Value{},
		aliases: map[*syntax.Ident][]*syntax.Ident{}, allocationSites: map[starlark.Value][]syntax.Expr{},
		createsNoAlias: map[syntax.Expr]bool{}, ioMethods: NewCheckModule(func(*starlark.Thread) Checker { return nil }).Members,
	}
	for _, module := range loaded.Modules {
		s.globals[module.Syntax.Path] = module.Globals
		for _, statement := range module.Syntax.Stmts {
			if definition, isDefinition := statement.(*syntax.DefStmt); isDefinition {
				s.definitions[definition.Def.String()], s.isCallee[definition.Name] = definition, true
			}
		}
	}
	for _, name := range []string{"run", RestartName} {
		s.addArguments(loaded.Globals[name], nil, getNoSample, func() starlark.Value { return integerSample })
	}
	for _, module := range loaded.Modules {
		syntax.Walk(module.Syntax, s.addOrigins)
		syntax.Walk(module.Syntax, s.addElementOrigins)
		s.addStores(module.Syntax)
	}
	return s
}

func getNoSample() starlark.Value { return nil }

// addOrigins adds the values that node gives to variables. It returns true, for syntax.Walk.
func (s *sampler) addOrigins(node syntax.Node) bool {
	switch node := node.(type) {
	case *syntax.AssignStmt:
		s.addAssignment(node)
	case *syntax.ForStmt:
		s.addLoop(node.Vars, node.X)
	case *syntax.ForClause:
		s.addLoop(node.Vars, node.X)
	case *syntax.DefStmt:
		if s.definitions[node.Def.String()] == nil {
			s.addOrigin(&syntax.TupleExpr{List: node.Params}, getNoSample)
		}
	case *syntax.LambdaExpr:
		s.addOrigin(&syntax.TupleExpr{List: node.Params}, getNoSample)
	case *syntax.CallExpr:
		s.addCall(node)
	case *syntax.Ident:
		if !s.isCallee[node] {
			s.addArguments(s.getGlobal(node), nil)
		}
	}
	return true
}

func (s *sampler) addLoop(variables, iterable syntax.Expr) {
	pair, isTuple := variables.(*syntax.TupleExpr)
	call, isCall := iterable.(*syntax.CallExpr)
	if isTuple && len(pair.List) == 2 && isCall && getCalleeName(call) == "enumerate" && len(call.Args) > 0 {
		s.addOrigin(pair.List[0], func() starlark.Value { return integerSample })
		variables, iterable = pair.List[1], call.Args[0]
	}
	s.addOrigin(variables, func() starlark.Value { return s.getElementSample(iterable, false) })
}

func (s *sampler) addAssignment(assignment *syntax.AssignStmt) {
	s.addOrigin(assignment.LHS, func() starlark.Value {
		if assignment.Op == syntax.SLASH_EQ {
			return nil
		}
		// Any other operator preserves the type that both its operands have.
		return s.getSample(assignment.RHS)
	})
}

// addOrigin adds a value of target. The variables in a target that is no single variable or element get no sample.
func (s *sampler) addOrigin(target syntax.Expr, getOrigin func() starlark.Value) {
	if _, isElement := target.(*syntax.IndexExpr); !isElement && getBinding(target) == nil {
		getOrigin = getNoSample
	}
	syntax.Walk(target, func(node syntax.Node) bool {
		expression, _ := node.(syntax.Expr)
		if binding := getBinding(expression); binding != nil {
			s.origins[binding.First] = append(s.origins[binding.First], getOrigin)
		}
		element, isElement := node.(*syntax.IndexExpr)
		if isElement {
			origin := func(isIndexed bool) []starlark.Value {
				if _, isList := s.getSample(element.X).(*starlark.List); isIndexed || isList {
					return []starlark.Value{getOrigin()}
				}
				return []starlark.Value{nil} // A loop over a dict yields its keys.
			}
			s.addElementOrigin(element.X, origin)
			s.stores = append(s.stores, elementStore{element.X, origin})
		}
		return !isElement
	})
}

func (s *sampler) addCall(call *syntax.CallExpr) {
	if call = s.convertKeywordArguments(call); !hasOnlyPositionalArguments(call) {
		return
	}
	callee, arguments, expressions := call.Fn, []func() starlark.Value{}, []syntax.Expr{}
	switch name := getCalleeName(call); {
	case name == "for_each" && len(call.Args) == 2:
		callee, arguments = call.Args[1], append(arguments, getNoSample, func() starlark.Value { return s.getElementSample(call.Args[0], false) })
	case name == "for_each_name" && len(call.Args) == 2:
		callee, arguments = call.Args[1], append(arguments, getNoSample, func() starlark.Value { return stringSample })
	default:
		expressions = call.Args
		for _, argument := range call.Args {
			arguments = append(arguments, func() starlark.Value { return s.getSample(argument) })
		}
	}
	s.isCallee[callee] = true
	s.addArguments(s.getGlobal(callee), expressions, arguments...)
}

// convertKeywordArguments returns call with only positional arguments if it can, and otherwise call. An omitted argument is nil.
func (s *sampler) convertKeywordArguments(call *syntax.CallExpr) *syntax.CallExpr {
	function, isFunction := s.getGlobal(call.Fn).(*starlark.Function)
	if !isFunction || function.HasVarargs() || function.HasKwargs() || function.NumKwonlyParams() > 0 || slices.ContainsFunc(call.Args, isUnpacked) {
		return call
	}
	arguments := make([]syntax.Expr, function.NumParams())
	for parameterIndex := range arguments {
		name, _ := function.Param(parameterIndex)
		for argumentIndex, argument := range call.Args {
			keyword, isBinary := argument.(*syntax.BinaryExpr)
			if isKeyword := isBinary && keyword.Op == syntax.EQ; isKeyword && keyword.X.(*syntax.Ident).Name == name {
				arguments[parameterIndex] = keyword.Y
			} else if !isKeyword && argumentIndex == parameterIndex {
				arguments[parameterIndex] = argument
			}
		}
	}
	return &syntax.CallExpr{Fn: call.Fn, Args: arguments}
}

// addArguments adds a call of callee, if that is a top-level function. The parameters after arguments get no sample,
// and neither do the elements of those after expressions.
func (s *sampler) addArguments(callee starlark.Value, expressions []syntax.Expr, arguments ...func() starlark.Value) {
	function, isFunction := callee.(*starlark.Function)
	if !isFunction || s.definitions[function.Position().String()] == nil {
		return
	}
	for index, parameter := range s.definitions[function.Position().String()].Params {
		if index < len(arguments) && !function.HasVarargs() {
			s.addOrigin(parameter, arguments[index])
		} else {
			s.addOrigin(parameter, getNoSample)
		}
		if index < len(expressions) && !function.HasVarargs() {
			s.addAlias(parameter, expressions[index])
		} else {
			s.addAlias(parameter, nil)
		}
	}
}
