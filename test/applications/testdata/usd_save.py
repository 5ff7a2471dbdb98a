"""Saves a layer with the extension sys.argv[1] on the mounts $A and $B. USD saves .usdc in place while it is mapped."""
import os
import sys

from pxr import Sdf, Tf, Vt

first_path, second_path = (f"{os.environ[mount]}/layer.{sys.argv[1]}" for mount in "AB")


def generate_values(seed):
    return Vt.DoubleArray([seed + index / 7 for index in range(100_000)])


def set_values(layer, seed):
    layer.GetAttributeAtPath("/mesh.values").default = generate_values(seed)


def assert_values(layer, seed):
    assert layer.GetAttributeAtPath("/mesh.values").default == generate_values(seed), f"expected the values of seed {seed}"


source = Sdf.Layer.CreateAnonymous()
Sdf.AttributeSpec(Sdf.CreatePrimInLayer(source, "/mesh"), "values", Sdf.ValueTypeNames.DoubleArray)
set_values(source, 0)
assert source.Export(first_path)

first, second = Sdf.Layer.FindOrOpen(first_path), Sdf.Layer.FindOrOpen(second_path)
for seed in 1, 2, 3:
    set_values(first, seed)
    assert first.Save()
    assert_values(first, seed)
assert_values(second, 0)

set_values(second, 4)
try:
    is_saved = second.Save()
except Tf.ErrorException:
    is_saved = False
assert not is_saved, "the stale save was accepted"
assert_values(Sdf.Layer.OpenAsAnonymous(first_path), 3)

assert second.Reload(force=True)
assert_values(second, 3)
set_values(second, 5)
assert second.Save()
assert first.Reload()
assert_values(first, 5)
