package applications

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

const createRepository = `git config --global user.name artist; git config --global user.email artist@example.com
	git config --global init.defaultBranch main; git config --global gc.autoDetach false; export GIT_EDITOR='sed -i 1s/^/edited/'
	commit_line() { echo $2 >>$1; git add $1; git commit -qm "$1 $2"; }
	git init -q local; cd local; mkdir d; for name in {1..20}; do seq $name >d/$name; done; git add d; commit_line f base
	git clone -q . $A/repository; cd $A/repository
`

func TestGit(t *testing.T) {
	testenv.RequirePrograms(t, "git")
	cases := map[string]func(*testing.T, testshell.Case){}
	for name, script := range map[string]string{
		"commit": `commit_line f 1; cd $B/repository; echo 2 >>f; git commit -a; git commit --amend; git mv d e; git commit -m move
			git revert HEAD; git tag -a v1; git reset --hard HEAD~2`,
		"hook that changes the index": `printf '#!/bin/sh\necho hook >>g; git add g\n' >.git/hooks/pre-commit; chmod +x .git/hooks/pre-commit
			commit_line f 1; echo 2 >>f; git commit -am second`,
		"rebase": `git checkout -b topic; for line in 1 2 3; do commit_line g $line; done
			for option in --merge --apply '--exec=git commit --amend'; do git checkout main; commit_line f 1; git rebase "$option" main topic; done
			cd $B/repository; echo dirty >>f; GIT_SEQUENCE_EDITOR='sed -i -e 1s/pick/reword/ -e 3s/pick/squash/' git rebase -i --autostash main
			git checkout f; [ $(git rev-list --count main..) = 2 ]`,
		"rebase that runs commands and hooks": `for hook in pre-commit prepare-commit-msg post-commit post-checkout post-rewrite; do
				printf '#!/bin/sh\ngit status --short >/dev/null; echo %s >>"$(git rev-parse --git-dir)/hooks.txt"\n' $hook >.git/hooks/$hook; chmod +x .git/hooks/$hook
			done
			echo 'git diff --cached --name-only | xargs -r sed -i s/unformatted/formatted/; git add -u' >>.git/hooks/pre-commit
			printf '#!/bin/sh\necho "Checked-by: hook" >>"$1"\n' >.git/hooks/commit-msg; chmod +x .git/hooks/commit-msg
			git checkout -b topic; for name in g h i; do commit_line $name 1; done
			for directory in $A $B; do cd $directory/repository; git checkout main; commit_line f 1
				git rebase -x 'name=$(git show --format= --name-only); echo unformatted >>$name; git commit -a --amend' main topic
			done
			[ $(cat g h i | grep -cx formatted) = 6 ]; [ $(git rev-list --count main..) = 3 ]; grep post-rewrite .git/hooks.txt`,
		"conflicts": `git config rerere.enabled true; git checkout -b topic; commit_line f topic; git checkout main; commit_line f main
			git merge topic || git merge --abort; git cherry-pick topic || git cherry-pick --abort
			git rebase main topic || { cd $B/repository; echo merged >f; git add f; git rebase --continue; }
			git checkout main; commit_line g 1; echo dirty >>g; git merge --autostash --edit topic; git checkout g; grep merged f`,
		"stash": `echo 1 >>f; git add f; echo 2 >>d/1; echo 3 >untracked; git stash -u; cd $B/repository; git stash pop --index
			git stash --keep-index; git reset --hard; git stash apply; git stash push f; git stash pop; git add .; git commit -m all`,
		"gc": `for directory in $A $B; do cd $directory/repository; commit_line f 1; git branch old; git gc --prune=now
			git branch -D old; git repack -adb; git maintenance run; done`,
		"push and pull": `git clone --bare . $A/bare; git clone $B/bare $B/second; git remote set-url origin $A/bare
			for option in --rebase --no-rebase; do (cd $B/second; git pull; commit_line g 1; git push); commit_line f 1; git pull $option; git push; done
			git -C $B/bare fsck`,
		"bisect and worktree": `for line in 1 2 3 4 5; do commit_line f $line; done
			git bisect start HEAD HEAD~5; git bisect run sh -c '! grep 3 f'; git bisect reset
			git worktree add $A/tree; git worktree remove $A/tree
			git -c protocol.file.allow=always submodule add ~/local module; git commit -m module; git submodule deinit module; git rm module; git commit -m removal`,
	} {
		cases[name] = func(t *testing.T, c testshell.Case) {
			result := c.RunScript(createRepository + script)
			assert.Zero(t, result.ExitCode, "%s%s", result.Stdout, result.Stderr)
			assert.NotContains(t, result.Stderr, "Stale file handle")
			c.AssertOutput(`for directory in $B $A; do cd $directory/repository; git fsck --strict --no-dangling; git status --short; done`, "")
			assert.Empty(t, c.ReadRefusedSaves(c.A))
		}
	}
	testshell.RunCases(t, cases)
}
