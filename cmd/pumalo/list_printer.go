package main

import (
	"bytes"
	"fmt"
	"io"
)

// listPrinter streams a list of any length, as lines of text or, with --json, as an array.
type listPrinter struct {
	output    io.Writer
	isJSON    bool
	itemCount uint
}

func (e *environment) newListPrinter(output io.Writer) *listPrinter {
	return &listPrinter{output: output, isJSON: e.isJSON}
}

func (p *listPrinter) printItem(value any, text string) error {
	if p.itemCount++; !p.isJSON {
		_, err := fmt.Fprintln(p.output, text)
		return err
	}
	prefix := ","
	if p.itemCount == 1 {
		prefix = "["
	}
	data, err := encodeJSON(value, "")
	if err == nil {
		_, err = fmt.Fprintf(p.output, "%s\n  %s", prefix, bytes.TrimSpace(data))
	}
	return err
}

// finishList closes the array. It is not called after an error, so that no parser takes the list as complete.
func (p *listPrinter) finishList() (err error) {
	if p.isJSON && p.itemCount == 0 {
		_, err = io.WriteString(p.output, "[]\n")
	} else if p.isJSON {
		_, err = io.WriteString(p.output, "\n]\n")
	}
	return err
}
