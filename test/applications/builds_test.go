package applications

import "testing"

func TestBuilds(t *testing.T) {
	const createProject = `cd $A; for name in a b c; do echo "int $name(void) { return VALUE; }" | sed '1i#include "value.h"' >$name.c; done
		echo 'int a(), b(), c(), printf(const char *, ...); int main() { printf("%d\n", a() + b() + c()); }' >main.c
		printf '%s\n' 'program: main.o library.a; $(CC) $(LDFLAGS) -o $@ $^' 'library.a: a.o b.o c.o; ar rs $@ $? 2>/dev/null' 'CFLAGS = -MMD' '-include *.d' >Makefile
		`
	cases := map[string]scriptCase{
		"make regenerates an included file": {programs: []string{"make"}, script: `cd $A
			printf '%s\n' 'all:; @echo $(VALUE)' 'include value.mk' 'value.mk: input; @echo VALUE = $$(cat input) >$@' >Makefile
			for directory in $A $B $A; do cd $directory; echo $((++value)) >input; make 2>/dev/null; done`, expectedOutput: "1\n2\n3"},
		"interrupted make": {programs: []string{"make"}, script: `printf '%s\n' "out:; @{ echo partial; echo >$PWD/started; sleep 100; } >out" >$A/Makefile
			interrupt_script 'exec make -C $A >/dev/null'; make -sq -C $B || echo outdated`, expectedOutput: "outdated"},
	}
	for _, linker := range []string{"bfd", "gold"} {
		cases["rebuilds on two mounts with "+linker] = scriptCase{programs: []string{"make", "cc", "ld." + linker}, script: createProject + `
			for directory in $A $B $A; do cd $directory; echo "#define VALUE $((++value))" >value.h
				make -sj4 LDFLAGS=-fuse-ld=` + linker + `; $B/program; make -sq -C $A
			done; strip program; $B/program`, expectedOutput: "3\n6\n9\n9"}
	}
	runScriptCases(t, cases)
}
