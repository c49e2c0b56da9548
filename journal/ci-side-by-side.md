# CI runs its stages side by side
