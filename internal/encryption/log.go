package encryption

import (
	"bufio"
	"context"
	"crypto/cipher"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"reflect"
	"regexp"
	"slices"
	"strings"
)

const logValuePrefix = "encrypted:"

// plaintextLogKeys name the attributes whose text is a constant of the program.
var plaintextLogKeys = []string{"operation", "reason"}

func deriveLogAEAD(secret Secret) cipher.AEAD { return deriveAEAD(secret[:], "pumalo log key 1") }

// NewLogger returns a logger for a component whose paths and errors can name files of the tree. Once key is set, it
// encrypts the text of every attribute, and passes on messages, numbers and times as they are.
func NewLogger(next *slog.Logger, key *DiskKey) *slog.Logger {
	return slog.New(logHandler{Handler: next.Handler(), key: key})
}

type logHandler struct {
	slog.Handler
	key *DiskKey
	// attributes are those of WithAttrs, which may precede the key.
	attributes []slog.Attr
}

func (h logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return logHandler{h.Handler, h.key, slices.Concat(h.attributes, attributes)}
}

func (h logHandler) WithGroup(name string) slog.Handler {
	return logHandler{h.Handler.WithGroup(name), h.key, h.attributes}
}

func (h logHandler) Handle(ctx context.Context, record slog.Record) error {
	attributes := slices.AppendSeq(slices.Clone(h.attributes), record.Attrs)
	if h.key.IsSet() {
		aead := deriveLogAEAD(*h.key.secret.Load())
		for index, attribute := range attributes {
			attributes[index] = encryptAttribute(aead, attribute)
		}
	}
	record = slog.NewRecord(record.Time, record.Level, record.Message, record.PC)
	record.AddAttrs(attributes...)
	return h.Handler.Handle(ctx, record)
}

func encryptAttribute(aead cipher.AEAD, attribute slog.Attr) slog.Attr {
	value := attribute.Value.Resolve()
	hasText := value.Kind() == slog.KindString || value.Kind() == slog.KindGroup
	if dynamic := reflect.ValueOf(value.Any()); value.Kind() == slog.KindAny {
		hasText = dynamic.IsValid() && !dynamic.CanInt() && !dynamic.CanUint()
	}
	if !hasText || slices.Contains(plaintextLogKeys, attribute.Key) {
		return attribute
	}
	return slog.String(attribute.Key, logValuePrefix+base64.RawURLEncoding.EncodeToString(aead.Seal(nil, nil, []byte(value.String()), nil)))
}

// DecryptLog copies a log of JSON records from input to output line by line, and decrypts the values that NewLogger has
// encrypted with secret. It leaves any other text as it is.
func DecryptLog(output io.Writer, input io.Reader, secret Secret) error {
	aead, reader := deriveLogAEAD(secret), bufio.NewReader(input)
	pattern := regexp.MustCompile(`"` + logValuePrefix + `[\w-]+"`)
	decryptValue := func(quoted string) string {
		sealed, _ := base64.RawURLEncoding.DecodeString(strings.Trim(quoted, `"`)[len(logValuePrefix):]) // Open refuses the rest.
		text, err := aead.Open(nil, nil, sealed, nil)
		if err != nil {
			return quoted
		}
		encoded, _ := json.Marshal(string(text)) // A string always encodes.
		return string(encoded)
	}
	for {
		line, readErr := reader.ReadString('\n')
		if _, err := io.WriteString(output, pattern.ReplaceAllStringFunc(line, decryptValue)); err != nil || errors.Is(readErr, io.EOF) {
			return err
		} else if readErr != nil {
			return readErr
		}
	}
}
