# A process got `ESTALE` when it removed a file that it had followed to its end, or a directory with a file that it had polled

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/removals/follower_removes_a_file_that_it_has_read_to_the_end`, `TestScenarios/removals/directory_with_a_polled_file_can_be_removed`

Both came with [the refusal of stale removals](stale-save-is-only-listed.md), and worked in release 0.2.0.

A descriptor moves on to a version that extends its own, but reading the new bytes did not count. Once that descriptor has read them all, its process may now remove the file. A first fix advanced the base instead; the kernel reads whole pages, so a read of the header let a stale save pass (`TestScenarios/removals/header_read_of_an_extended_file_allows_no_save`).

`shutil.rmtree` stopped halfway at a progress file that a worker had saved once more. An `unlink` of a bare name through a directory's descriptor, which is how such functions remove a tree and
no editor saves, is now refused only for a scene file. The unread version is listed as overwritten at once. A first fix listed it only when the process used that name again, which missed a tree that was renamed into its place.

Cost: a save by that kind of `unlink` is listed and not refused, and so is a mere removal. A function that removes a tree by paths is still refused, and so, [before Linux 6.6](follower-reads-zeros-beside-another-reader.md), is a follower that got the new bytes from pages that another process had read.
