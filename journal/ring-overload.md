# The ring above its capacity
