package blockbuffer

import (
	"sync"
	"weak"
)

// FreeList keeps large unused objects until the next garbage collection, and returns the most recently used one first.
// A sync.Pool would keep one for each of Go's processors, and so touch several times the memory. The zero value is empty.
type FreeList[T any] struct {
	mu      sync.Mutex
	objects []weak.Pointer[T]
}

// Get returns nil if the list is empty.
func (l *FreeList[T]) Get() (object *T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for ; object == nil && len(l.objects) > 0; l.objects = l.objects[:len(l.objects)-1] {
		object = l.objects[len(l.objects)-1].Value()
	}
	return object
}

// Put adds an object that the caller no longer uses.
func (l *FreeList[T]) Put(object *T) {
	pointer := weak.Make(object)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.objects = append(l.objects, pointer)
}
