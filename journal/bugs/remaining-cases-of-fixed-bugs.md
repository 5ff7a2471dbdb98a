# Several fixed bugs remain at extreme sizes, on older kernels, or for files that release 0.2.0 wrote

- **Status:** open
- **Rank:** 2
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** none yet; each linked file names the tests of the part that is fixed

| Remaining case | Bug |
|---|---|
