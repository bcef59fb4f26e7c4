package lazy

import (
	"fmt"
	"slices"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/sdk/task"
)

// messageWork is the budget for computing the message of a call of fail.
const messageWork = 1 << 14

// method is a method that is bound to a value which is not a stock one.
type method struct {
	opaque
	receiver value
	name     string
}

var failBuiltin = starlark.Universe["fail"]

func (e *evaluator) evaluateCall(call *syntax.CallExpr) value {
	callee := e.evaluateExpression(call.Fn)
	if builtin, isBuiltin := callee.(*starlark.Builtin); isBuiltin && builtin == failBuiltin && e.selectSample == nil {
		return e.evaluateFail(call)
	}
	return e.forkOnArguments(call, func(positional []value, keywords []starlark.Tuple) value {
		e.position = call.Lparen
		return e.callValue(callee, positional, keywords)
	})
}

// argumentsBody receives the arguments of a call.
type argumentsBody = func(positional []value, keywords []starlark.Tuple) value

// evaluateFail evaluates a call of fail. Outside io.attempt, the flow fails whatever the arguments do.
func (e *evaluator) evaluateFail(call *syntax.CallExpr) value {
	if e.restart == nil || e.restart.attemptFrame == nil {
		return e.failWithSampledMessage(call, func(body argumentsBody) value { return e.forkOnArguments(call, body) })
	}
	return e.forkOnArguments(call, func(positional []value, keywords []starlark.Tuple) value {
		return e.failWithSampledMessage(call, func(body argumentsBody) value { return body(positional, keywords) })
	})
}

// failWithSampledMessage fails the flow, and calls passArguments in only one of its states.
func (e *evaluator) failWithSampledMessage(call *syntax.CallExpr, passArguments func(argumentsBody) value) value {
	message := "fail"
	formatMessage := func(positional []value, keywords []starlark.Tuple) value {
		return e.applyStock(flattenArguments(positional, keywords), func(operands []value) (value, error) {
			_, err := e.callStock(failBuiltin, operands, len(positional))
			message = err.Error()
			return starlark.None, nil
		})
	}
	selectFirst := func(partition []condition) int32 {
		first := e.solvePartition(partition)[0]
		e.narrowFlow(partition[first], always)
		return first
	}
	e.runOnSample(selectFirst, messageWork, func() value { return passArguments(formatMessage) })
	e.position = call.Lparen
	return e.failFlow(message)
}

// forkOnArguments evaluates the arguments of call, and calls body for each number of them.
func (e *evaluator) forkOnArguments(call *syntax.CallExpr, body func(positional []value, keywords []starlark.Tuple) value) value {
	positional := make([]value, 0, len(call.Args))
	var keywords []starlark.Tuple
	var sequence, mapping syntax.Expr
	for _, argument := range call.Args {
		binary, _ := argument.(*syntax.BinaryExpr)
		unary, _ := argument.(*syntax.UnaryExpr)
		switch {
		case binary != nil && binary.Op == syntax.EQ:
			keywords = append(keywords, starlark.Tuple{starlark.String(binary.X.(*syntax.Ident).Name), e.evaluateExpression(binary.Y)})
		case unary != nil && unary.Op == syntax.STAR:
			sequence = unary.X
		case unary != nil && unary.Op == syntax.STARSTAR:
			mapping = unary.X
		default:
			positional = append(positional, e.evaluateExpression(argument))
		}
	}
	if sequence == nil && mapping == nil {
		return body(positional, keywords)
	}
	var elements, items value = starlark.Tuple{}, starlark.Tuple{}
	if sequence != nil {
		elements = e.evaluateExpression(sequence)
	}
	if mapping != nil {
		dictionary := e.evaluateExpression(mapping)
		e.position = call.Lparen
		items = e.callValue(e.getAttribute(dictionary, "items"), nil, nil)
	}
	e.position = call.Lparen
	return e.forkOnElements(items, func(pairs []value) value {
		all := slices.Clone(keywords)
		for _, pair := range pairs {
			if _, isString := pair.(starlark.Tuple)[0].(starlark.String); !isString {
				return e.abandonFlow()
			}
			all = append(all, pair.(starlark.Tuple))
		}
		return e.forkOnElements(elements, func(rest []value) value { return body(slices.Concat(positional, rest), all) })
	})
}

// flattenArguments returns the positional arguments, followed by the pairs of keywords.
func flattenArguments(positional []value, keywords []starlark.Tuple) []value {
	operands := slices.Clip(positional)
	for _, keyword := range keywords {
		operands = append(operands, keyword)
	}
	return operands
}

// callStock calls function with a stock result of flattenArguments.
func (e *evaluator) callStock(function value, operands []value, positionalCount int) (value, error) {
	var keywords []starlark.Tuple
	for _, pair := range operands[positionalCount:] {
		keywords = append(keywords, pair.(starlark.Tuple))
	}
	return starlark.Call(&e.thread, function, operands[:positionalCount:positionalCount], keywords)
}

func (e *evaluator) callValue(callee value, positional []value, keywords []starlark.Tuple) value {
	switch callee := callee.(type) {
	case *choice, *thunk:
		return e.forkOnValue(callee, func(selected value) value { return e.callValue(selected, positional, keywords) })
	case *starlark.Function:
		return e.callClosure(e.importFunction(callee), positional, keywords)
	case *closure:
		return e.callClosure(callee, positional, keywords)
	case *method:
		return e.callMethod(callee.receiver, callee.name, positional, keywords)
	case *starlark.Builtin:
		if receiver := callee.Receiver(); receiver != nil {
			return e.callMethod(e.importFrozen(receiver), callee.Name(), positional, keywords)
		}
		return e.callBuiltin(callee, positional, keywords)
	}
	return e.failFlow(fmt.Sprintf("invalid call of non-function (%s)", e.getSample(callee).Type()))
}

// getSample returns a stock value of the type of v, which is not a choice.
func (e *evaluator) getSample(v value) value {
	switch v := v.(type) {
	case *number:
		return starlark.MakeInt(0)
	case *text:
		return newString("", v.isBytes)
	case *list:
		if v.isTuple {
			return starlark.Tuple{}
		}
		return starlark.NewList(nil)
	case *table:
		if v.isSet {
			return new(starlark.Set)
		}
		return new(starlark.Dict)
	case *digest:
		return v.format.Sample
	case *thunk:
		return v.sample
	case *closure:
		return e.call.Function
	case *method:
		return failBuiltin
	case *lazyRange:
		return e.newStockRange(v, 0)
	case *elementIterator:
		return e.newStockIterator(v, "")
	case starlark.Tuple:
		return starlark.Tuple{}
	}
	return v
}

func getStockAttribute(receiver value, name string) (value, error) {
	if owner, hasAttributes := receiver.(starlark.HasAttrs); hasAttributes {
		if attribute, err := owner.Attr(name); attribute != nil || err != nil {
			return attribute, err
		}
	}
	return nil, fmt.Errorf("%s has no .%s field or method", receiver.Type(), name)
}

func (e *evaluator) getAttribute(receiver value, name string) value {
	if asciiClasses[name] != nil && needsFork(receiver) && !slices.ContainsFunc(listCases(receiver), func(current guarded) bool {
		return e.getSample(current.value).Type() != "string"
	}) {
		return &method{receiver: receiver, name: name}
	}
	return e.forkOnChoice(receiver, func(receiver value) value {
		if delayed, isThunk := receiver.(*thunk); isThunk && delayed.encoded == nil {
			return e.getAttribute(delayed.compute(), name)
		}
		attribute, err := getStockAttribute(e.getSample(receiver), name)
		switch {
		case err != nil:
			return e.failFlow(err.Error())
		case isStock(receiver):
			return attribute
		}
		return &method{receiver: receiver, name: name}
	})
}

// callMethod calls a method that receiver has.
func (e *evaluator) callMethod(receiver value, name string, positional []value, keywords []starlark.Tuple) (result value) {
	if len(positional)+len(keywords) == 0 && !isStock(receiver) {
		if result = e.callClassMethod(receiver, name); result != nil {
			return result
		}
	}
	if _, isChoice := receiver.(*choice); isChoice {
		return e.forkOnChoice(receiver, func(selected value) value { return e.callMethod(selected, name, positional, keywords) })
	}
	if decoded, isThunk := receiver.(*thunk); isThunk {
		return e.callDecodedMethod(decoded, name, positional, keywords)
	}
	if len(keywords) == 0 {
		switch receiver := receiver.(type) {
		case *list:
			result = e.callListMethod(receiver, name, positional)
		case *table:
			result = e.callTableMethod(receiver, name, positional)
		case *text:
			result = e.callTextMethod(receiver, name, positional)
		case starlark.String:
			if !areStock(positional) {
				result = e.callTextMethod(newLiteral(string(receiver), false), name, positional)
			}
		}
	}
	if result != nil {
		return result
	}
	operands := append([]value{receiver}, flattenArguments(positional, keywords)...)
	call := func(operands []value) (value, error) {
		arguments := slices.Concat(append([]starlark.Tuple{operands[1 : 1+len(positional)]}, listKeywords(operands[1+len(positional):])...)...)
		if script.FillsSet(name) && slices.ContainsFunc(operands, script.IsLongRange) || script.ExceedsMethodLimit(operands[0], name, arguments) {
			return nil, new(task.LimitError) // runStock leaves the state to the stock interpreter.
		}
		bound, err := getStockAttribute(operands[0], name)
		if err != nil {
			return nil, err
		}
		return e.callStock(bound, operands[1:], len(positional))
	}
	switch receiver.(type) {
	case *list, *table:
		if slices.Contains(mutatingMethodNames, name) {
			return e.applyMutation(operands, call)
		}
		return e.applyStock(operands, call)
	}
	if name == "format" {
		return e.applyFormat("."+name, operands, call)
	}
	return e.applyPure(fmt.Sprintf(".%s/%d", name, len(positional)), operands, call)
}

var mutatingMethodNames = []string{
	"add", "append", "clear", "discard", "extend", "insert", "pop", "popitem", "remove", "setdefault", "update",
}
