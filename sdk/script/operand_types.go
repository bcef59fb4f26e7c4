package script

import (
	"fmt"
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// lineAnalysis holds what the syntax of a script shows about the errors of its lines.
type lineAnalysis struct {
	// isConstantError holds, after its FILE:LINE, the error of each operation that fails whatever the files contain.
	isConstantError map[string]bool
	// hasUnpackingCall holds the FILE:LINE of each call with * or **, whose arguments may vary with the files.
	hasUnpackingCall map[string]bool
}

// A sample of an expression is a value of the type that it has in every state, or nil if the files may decide that type.
// The sample of a constant is its value.
var (
	integerSample, stringSample, bytesSample = starlark.MakeInt(1), starlark.String("1"), starlark.Bytes("1")
	// resultSamples has those of built-in functions and methods, by name.
	resultSamples = map[string]starlark.Value{
		"len": integerSample, "int": integerSample, "ord": integerSample, "hash": integerSample, "size": integerSample,
		"crc32": integerSample, "crc32c": integerSample, "find": integerSample, "rfind": integerSample, "count": integerSample,
		"str": stringSample, "repr": stringSample, "chr": stringSample, "type": stringSample, "sha256": stringSample,
		"format": stringSample, "join": stringSample, "strip": stringSample, "lstrip": stringSample, "rstrip": stringSample,
		"replace": stringSample, "lower": stringSample, "upper": stringSample, "encode": stringSample,
		"bytes": bytesSample, "read_file": bytesSample, "read": bytesSample, "pattern": bytesSample,
		"bool": starlark.True, "exists": starlark.True, "holds": starlark.True, "reached": starlark.True, "float": starlark.Float(1),
	}
	// listFunctionNames has those that return a list.
	listFunctionNames = []string{"enumerate", "items", "keys", "list", "list_dir", "reversed", "sorted", "split", "splitlines", "values", "zip"}
	// elementSamples has those of the elements of their results.
	elementSamples = map[string]starlark.Value{
		"range": integerSample, "list_dir": stringSample, "split": stringSample, "splitlines": stringSample,
	}
)

// sampler infers the samples of the expressions of a script. A local variable is identified by its first occurrence.
type sampler struct {
	globals map[string]starlark.StringDict
	// origins has a function for each value that a variable may receive. It returns the sample of that value.
	origins map[*syntax.Ident][]func() starlark.Value
	// samples memoizes those of variables and expressions.
	samples map[syntax.Expr]starlark.Value
	// definitions has the top-level functions by their position.
	definitions map[string]*syntax.DefStmt
	// isCallee holds the names of functions whose arguments are in origins.
	isCallee map[syntax.Expr]bool
	// elementOrigins is origins for the elements of local containers, and storedSamples memoizes their samples.
	elementOrigins map[*syntax.Ident][]elementOrigin
	storedSamples  map[elementKey][]starlark.Value
	// aliases holds the variables to which or from which each variable is assigned, also as an argument.
	aliases map[*syntax.Ident][]*syntax.Ident
	// createsNoAlias holds the occurrences of variables whose effects on the elements are in elementOrigins or aliases.
	createsNoAlias map[syntax.Expr]bool
	// allocationSites holds, by the sample of a list or dict, all expressions that may have created it, if those are known.
	allocationSites map[starlark.Value][]syntax.Expr
	// stores holds every operation that may add an element to an existing list or dict.
	stores []elementStore
	// ioMethods are those of check, without a receiver.
	ioMethods starlark.StringDict
}

func analyzeLines(loaded *Script) lineAnalysis {
	s, lines := newSampler(loaded), lineAnalysis{map[string]bool{}, map[string]bool{}}
	addError := func(position syntax.Position, err error) {
		if err != nil {
			lines.isConstantError[FormatSource(position)+": "+err.Error()] = true
		}
	}
	for _, module := range loaded.Modules {
		syntax.Walk(module.Syntax, lines.addUnpackingCall)
		syntax.Walk(module.Syntax, func(node syntax.Node) bool {
			switch node := node.(type) {
			case *syntax.BinaryExpr:
				_, err := s.applyOperator(node.Op, node.X, node.Y)
				addError(node.OpPos, err)
			case *syntax.AssignStmt:
				if node.Op != syntax.EQ {
					_, err := s.applyOperator(node.Op-syntax.PLUS_EQ+syntax.PLUS, node.LHS, node.RHS)
					if addError(node.OpPos, err); err != nil { // The lazy evaluator iterates over the addend of a list.
						addError(node.OpPos, s.findLoopError(node.RHS))
					}
				} else if sample := s.getSample(node.RHS); s.findLoopError(node.RHS) != nil && isSequenceTarget(node.LHS) {
					addError(node.OpPos, s.findLoopError(node.RHS))
					addError(node.OpPos, fmt.Errorf("got %s in sequence assignment", sample.Type()))
				}
			case *syntax.UnaryExpr:
				if operand := s.getSample(node.X); operand != nil {
					_, err := starlark.Unary(node.Op, operand)
					addError(node.OpPos, err)
				}
			case *syntax.ForStmt:
				addError(node.For, s.findLoopError(node.X))
			case *syntax.ForClause:
				addError(node.For, s.findLoopError(node.X))
			case *syntax.IndexExpr:
				addError(node.Lbrack, s.findIndexError("x[y]", node.X, node.Y))
			case *syntax.SliceExpr:
				addError(node.Lbrack, s.findIndexError("x[y:]", node.X, node.Lo))
				addError(node.Lbrack, s.findIndexError("x[:y]", node.X, node.Hi))
			case *syntax.DotExpr:
				addError(node.Dot, s.findAttributeError(node))
			case *syntax.CallExpr:
				addError(node.Lparen, s.findCallError(node))
				for _, err := range s.listArgumentErrors(node) {
					addError(node.Lparen, err)
				}
				return getCalleeName(node) != failName // The state fails with or without an error in the message.
			}
			return true
		})
	}
	return lines
}

func isSequenceTarget(target syntax.Expr) bool {
	_, isElement := target.(*syntax.IndexExpr)
	return !isElement && getBinding(target) == nil
}

// addUnpackingCall adds the line of node if that is a call with * or **. It returns true, for syntax.Walk.
func (l lineAnalysis) addUnpackingCall(node syntax.Node) bool {
	if call, isCall := node.(*syntax.CallExpr); isCall && slices.ContainsFunc(call.Args, isUnpacked) {
		l.hasUnpackingCall[FormatSource(call.Lparen)] = true
	}
	return true
}

func isUnpacked(argument syntax.Expr) bool {
	unary, isUnary := argument.(*syntax.UnaryExpr)
	return isUnary && (unary.Op == syntax.STAR || unary.Op == syntax.STARSTAR)
}

// getCalleeName returns the name of the built-in function or the method that call calls, or else "".
func getCalleeName(call *syntax.CallExpr) string {
	if method, isMethod := call.Fn.(*syntax.DotExpr); isMethod {
		return method.Name.Name
	}
	if binding := getBinding(call.Fn); binding != nil && binding.Scope == resolve.Universal {
		return call.Fn.(*syntax.Ident).Name
	}
	return ""
}

func getBinding(expression syntax.Expr) (binding *resolve.Binding) {
	if name, isName := expression.(*syntax.Ident); isName {
		binding, _ = name.Binding.(*resolve.Binding)
	}
	return binding
}

// getGlobal returns nil unless expression names a global.
func (s *sampler) getGlobal(expression syntax.Expr) starlark.Value {
	if binding := getBinding(expression); binding != nil && binding.Scope == resolve.Global {
		return s.globals[binding.First.NamePos.Filename()][binding.First.Name]
	}
	return nil
}

func (s *sampler) getSample(expression syntax.Expr) starlark.Value {
	if global := s.getGlobal(expression); global != nil {
		return global
	}
	if binding := getBinding(expression); binding != nil && binding.First != nil {
		expression = binding.First
	}
	if _, isKnown := s.samples[expression]; !isKnown {
		s.samples[expression] = nil // A cycle has no sample.
		s.samples[expression] = s.inferSample(expression)
	}
	return s.samples[expression]
}

func (s *sampler) inferSample(expression syntax.Expr) starlark.Value {
	switch expression := expression.(type) {
	case *syntax.Literal:
		constant, _ := starlark.EvalExprOptions(new(syntax.FileOptions), new(starlark.Thread), expression, nil) // A literal has no error.
		return constant
	case *syntax.Ident:
		if binding := getBinding(expression); binding != nil && binding.Scope == resolve.Universal {
			return starlark.Universe[expression.Name]
		}
		return s.inferVariable(expression)
	case *syntax.ParenExpr:
		return s.getSample(expression.X)
	case *syntax.ListExpr:
		return s.addAllocationSite(starlark.NewList(nil), expression)
	case *syntax.DictExpr:
		return s.addAllocationSite(new(starlark.Dict), expression)
	case *syntax.Comprehension:
		if !expression.Curly {
			return s.addAllocationSite(starlark.NewList(nil), expression)
		}
	case *syntax.SliceExpr:
		return generalizeSample(s.getSample(expression.X))
	case *syntax.IndexExpr:
		if global, isDict := s.getGlobal(expression.X).(*starlark.Dict); isDict {
			return s.getValueSample(global, expression.Y)
		}
		return s.getElementSample(expression.X, true)
	case *syntax.CallExpr:
		if function, isFunction := s.getGlobal(expression.Fn).(*starlark.Function); isFunction {
			return s.inferResult(s.definitions[function.Position().String()])
		}
		if slices.Contains(listFunctionNames, getCalleeName(expression)) {
			return starlark.NewList(nil)
		}
		return resultSamples[getCalleeName(expression)]
	case *syntax.BinaryExpr:
		result, _ := s.applyOperator(expression.Op, expression.X, expression.Y)
		return result
	}
	return nil
}

// getValueSample returns the sample of global[key].
func (s *sampler) getValueSample(global *starlark.Dict, key syntax.Expr) starlark.Value {
	if _, isLiteral := key.(*syntax.Literal); isLiteral {
		stored, isPresent, _ := global.Get(s.getSample(key)) // A literal is hashable.
		if isPresent {
			return stored
		}
	}
	var samples []starlark.Value
	for _, stored := range global.Entries() {
		samples = append(samples, stored)
	}
	return s.mergeSamples(samples)
}

// inferResult returns the sample that all results of definition have in common. definition may be nil.
func (s *sampler) inferResult(definition *syntax.DefStmt) starlark.Value {
	if definition == nil {
		return nil
	}
	var results []syntax.Expr
	if _, endsWithReturn := definition.Body[len(definition.Body)-1].(*syntax.ReturnStmt); !endsWithReturn {
		return nil
	}
	syntax.Walk(definition, func(node syntax.Node) bool {
		if statement, isReturn := node.(*syntax.ReturnStmt); isReturn {
			results = append(results, statement.Result)
		}
		_, isDefinition := node.(*syntax.DefStmt)
		return !isDefinition || node == definition
	})
	return s.mergeSamples(s.listSamples(results, nil))
}

// inferVariable returns the sample that all origins of variable have in common.
func (s *sampler) inferVariable(variable *syntax.Ident) starlark.Value {
	var samples []starlark.Value
	for _, getOrigin := range s.origins[variable] {
		samples = append(samples, getOrigin())
	}
	return s.mergeSamples(samples)
}

func (s *sampler) mergeSamples(samples []starlark.Value) starlark.Value {
	hasOtherType := func(sample starlark.Value) bool { return sample == nil || sample.Type() != samples[0].Type() }
	switch {
	case len(samples) == 0 || slices.ContainsFunc(samples, hasOtherType):
		return nil
	case len(samples) == 1:
		return samples[0]
	}
	merged := generalizeSample(samples[0])
	s.mergeAllocationSites(merged, samples)
	return merged
}

func isTextSample(sample starlark.Value) bool {
	return sample != nil && (sample.Type() == "string" || sample.Type() == "bytes")
}

// generalizeSample returns the sample of any value of the type of sample.
func generalizeSample(sample starlark.Value) starlark.Value {
	switch sample.(type) {
	case starlark.Int:
		return integerSample
	case starlark.String:
		return stringSample
	case starlark.Bytes:
		return bytesSample
	case starlark.Float:
		return starlark.Float(1)
	case *starlark.List:
		return starlark.NewList(nil)
	}
	return nil
}

// findIndexError returns the error that expression has in every state for the types of its variables x and y, or nil.
func (s *sampler) findIndexError(expression string, x, y syntax.Expr) error {
	variables := starlark.StringDict{"x": generalizeSample(s.getSample(x)), "y": generalizeSample(s.getSample(y))}
	if variables["x"] == nil || variables["y"] == nil {
		return nil
	}
	if _, isIndexable := variables["x"].(starlark.Indexable); isIndexable && variables["y"].Type() == "int" {
		return nil // The error would depend on the length.
	}
	_, err := starlark.EvalOptions(new(syntax.FileOptions), new(starlark.Thread), "", expression, variables)
	return err
}

// findLoopError returns the error that a loop over iterable has in every state, or nil.
func (s *sampler) findLoopError(iterable syntax.Expr) error {
	switch sample := s.getSample(iterable); sample.(type) {
	case nil, starlark.Iterable:
		return nil
	default:
		return fmt.Errorf("%s value is not iterable", sample.Type())
	}
}

// findAttributeError returns the error that selection has in every state, or nil.
func (s *sampler) findAttributeError(selection *syntax.DotExpr) error {
	sample := s.getSample(selection.X)
	if owner, hasAttributes := sample.(starlark.HasAttrs); sample == nil || hasAttributes && slices.Contains(owner.AttrNames(), selection.Name.Name) {
		return nil
	}
	return fmt.Errorf("%s has no .%s field or method", sample.Type(), selection.Name.Name)
}

// listSamples returns the samples of expressions, with fallback where there is none.
func (s *sampler) listSamples(expressions []syntax.Expr, fallback starlark.Value) (samples starlark.Tuple) {
	for _, expression := range expressions {
		sample := s.getSample(expression)
		if sample == nil {
			sample = fallback
		}
		samples = append(samples, sample)
	}
	return samples
}

// getFormat returns the value of expression if that is a constant string.
func (s *sampler) getFormat(expression syntax.Expr) (format starlark.String, isConstant bool) {
	format, isConstant = s.getSample(expression).(starlark.String)
	return format, isConstant && format != stringSample
}

// applyOperator returns the sample of a binary operation, or the error that it has in every state.
func (s *sampler) applyOperator(operator syntax.Token, left, right syntax.Expr) (result starlark.Value, err error) {
	x, y := s.getSample(left), s.getSample(right)
	if _, isString := x.(starlark.String); isString && operator == syntax.PERCENT {
		if enclosed, isEnclosed := right.(*syntax.ParenExpr); isEnclosed {
			if tuple, isTuple := enclosed.X.(*syntax.TupleExpr); isTuple {
				y = s.listSamples(tuple.List, integerSample) // Every conversion accepts an integer.
			}
		}
		if format, isConstant := s.getFormat(left); isConstant && y != nil && y.Type() != "dict" {
			_, err = starlark.Binary(operator, format, y)
		}
		return stringSample, err
	}
	switch {
	case operator == syntax.PLUS && y == nil && isTextSample(x): // The sum has no other type.
		result = x
	case operator == syntax.PLUS && x == nil && isTextSample(y):
		result = y
	case x == nil || y == nil || operator == syntax.AND || operator == syntax.OR:
	case operator >= syntax.LT && operator <= syntax.NEQ:
		_, err = starlark.Compare(operator, x, y)
	case operator == syntax.STAR && (x.Type() == "int" || y.Type() == "int"): // A repetition of constants may be large.
		result = generalizeSample(x)
		if x.Type() == "int" {
			result = generalizeSample(y)
		}
	default:
		result, err = starlark.Binary(operator, x, y)
	}
	return generalizeSample(result), err
}

// findCallError returns the error that a call of len, range or format has in every state, or nil.
func (s *sampler) findCallError(call *syntax.CallExpr) (err error) {
	var callee, fallback starlark.Value
	switch name := getCalleeName(call); name {
	case "len":
		callee, fallback = starlark.Universe[name], stringSample
	case "range":
		callee, fallback = starlark.Universe[name], integerSample
	case "format":
		if format, isConstant := s.getFormat(call.Fn.(*syntax.DotExpr).X); isConstant {
			callee, _ = format.Attr(name) // Every string has it.
			fallback = integerSample
		}
	}
	if callee != nil && hasOnlyPositionalArguments(call) {
		_, err = starlark.Call(new(starlark.Thread), callee, s.listSamples(call.Args, fallback), nil)
	}
	return err
}

func hasOnlyPositionalArguments(call *syntax.CallExpr) bool {
	return !slices.ContainsFunc(call.Args, func(argument syntax.Expr) bool {
		binary, isBinary := argument.(*syntax.BinaryExpr)
		return isUnpacked(argument) || isBinary && binary.Op == syntax.EQ
	})
}
