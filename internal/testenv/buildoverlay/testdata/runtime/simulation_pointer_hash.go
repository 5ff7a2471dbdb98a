// This file is added to package runtime. Heap addresses depend on when the garbage
// collector runs, and so would the order of a map with pointer keys, such as the children of a context.

package runtime

import "unsafe"

// kindSpecialSerialNumber marks a specialBubble whose bubbleid is the serial number of a heap address. The sweeper
// frees it with its object.
const kindSpecialSerialNumber = 200

var lastSerialNumber uint64

// replaceHeapAddress returns key, or if that is a heap address, a number that it got when it was first hashed.
func replaceHeapAddress(key uintptr) uintptr {
	if !simulation.isEnabled {
		return key
	}
	span := spanOfHeap(key)
	if span == nil {
		return key
	}
	mp := acquirem()
	span.ensureSwept()
	offset := key - span.base()
	lock(&span.speciallock)
	link, isPresent := span.specialFindSplicePoint(offset, kindSpecialSerialNumber)
	if !isPresent {
		lock(&mheap_.speciallock)
		added := (*specialBubble)(mheap_.specialBubbleAlloc.alloc())
		unlock(&mheap_.speciallock)
		lastSerialNumber++
		added.bubbleid, added.special.kind, added.special.offset, added.special.next = lastSerialNumber, kindSpecialSerialNumber, offset, *link
		*link = &added.special
		spanHasSpecials(span)
	}
	key = uintptr((*specialBubble)(unsafe.Pointer(*link)).bubbleid)
	unlock(&span.speciallock)
	releasem(mp)
	return key
}
