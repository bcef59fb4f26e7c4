package script

import (
	"regexp"
	"slices"
	"strings"
	"sync"

	"go.starlark.net/starlark"
)

// A reader that stops with an error on damaged data has found a failure: a missing key, an invalid number, or None where
// json.decode usually returns a dict. An error that no content of the files avoids is a mistake in the script instead.
// That holds if the line gives the same error on samples of its operands, whose types do not depend on the files; see operand_types.go.
// It also holds for a type or a method that no parser of a file yields. The interpreter's errors have no codes, so those patterns
// follow its messages, and a test pins each.

// fixedType matches the types that json.decode never returns, and that thus do not stand in for damaged data.
const fixedType = `(?:bytes|tuple|set|range|module|function|builtin_function_or_method|\w+\.elems)`

var (
	sourcePattern    = regexp.MustCompile(`^.*?:\d+: `)
	attributePattern = regexp.MustCompile(`^(\S+) has no \.(\w+) (?:field or method|attribute)`)
	scriptErrors     = []string{
		fixedType + ` has no \.\w+ `,
		`unknown binary op: (?:bytes \S+ string|string \S+ bytes|bytes % \S+)$`,
		`(?:bytes \S+ string|string \S+ bytes) not implemented$`,
		`'in <string>' requires string as left operand, not bytes$`,
		`'in bytes' requires bytes or int as left operand, not string$`,
		`[\w.]+: (?:for parameter \S+: )?got ` + fixedType + `(?: for \w+)?, `,
		`int: cannot convert ` + fixedType + ` to int$`,
		`join: in list, want string, got bytes$`,
		`function \w+ is not top-level`,
		`invalid call of non-function \((?:string|int|bytes|list|dict|tuple|module)\)$`,
		`unknown conversion %`,
		`(?:\w+: )?cannot [\w ]+ frozen (?:list|hash table)$`,
	}
	// Compiling it at the start would take a tenth of the life of a short server process.
	getScriptErrorPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^(?:` + strings.Join(scriptErrors, "|") + `)`) })
	// getSignaturePattern matches the errors in the number or the keywords of arguments.
	getSignaturePattern = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`^(?:(?:\w+\.)?\w+: (?:got \d+ arguments, want |missing argument for |unexpected keyword argument|` +
			`got multiple values for )|function \w+ (?:accepts |missing \d+ argument|got an unexpected keyword|got multiple values))`)
	})
)

// ErrorClassifier tells the mistakes of one script from its errors on damaged data. It is safe for concurrent use.
type ErrorClassifier struct{ getLines func() lineAnalysis }

// NewErrorClassifier returns the classifier of loaded.
func NewErrorClassifier(loaded *Script) *ErrorClassifier {
	return &ErrorClassifier{sync.OnceValue(func() lineAnalysis { return analyzeLines(loaded) })}
}

// IsScriptError reports whether located, an error of the interpreter after its FILE:LINE, is a mistake in the script.
func (c *ErrorClassifier) IsScriptError(located string) bool {
	message := sourcePattern.ReplaceAllString(located, "")
	switch {
	case strings.HasPrefix(message, "fail: "):
		return false
	case c.getLines().isConstantError[located]:
		return true
	}
	if getSignaturePattern().MatchString(message) {
		return !c.getLines().hasUnpackingCall[strings.TrimSuffix(sourcePattern.FindString(located), ": ")]
	}
	if match := attributePattern.FindStringSubmatch(message); match != nil {
		owners := []starlark.HasAttrs{starlark.String(""), starlark.Bytes(""), new(starlark.List), new(starlark.Dict), new(starlark.Set)}
		if !slices.ContainsFunc(owners, func(owner starlark.HasAttrs) bool { return slices.Contains(owner.AttrNames(), match[2]) }) {
			return true
		}
	}
	return getScriptErrorPattern().MatchString(message)
}
