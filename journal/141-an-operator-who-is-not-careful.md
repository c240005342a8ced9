# An operator who is not careful
